name: hand-over-9700050
seed: 9700050
duration: 3m10s
cluster: {nodes: 5}
contract: {product: droop, lease: 12s, sustain: 15m0s, cover_percent: 100}
regions:
  - {name: north, devices: 100, mw: 0.06}
  - {name: south, devices: 70, mw: 0.04}
  - {name: east, devices: 70, mw: 0.03}
fleet:
  mix: {battery: 0.4, water_heater: 0.35, ev_charger: 0.25}
  drift: 0.15
  noise_hz: 0.005
  chatty: {share: 0.0, factor: 1}
  clock: {skew: 0s, drift_ppm: 0.0}
network: {rtt: 0s, rtt_p99: 0s, loss: 0.0, duplicate: 0.0}
frequency:
  points: [[0s, 50.0], [51s, 50.0], [51.5s, 49.5], [1m21s, 49.5], [1m21.5s, 50.0], [1m43s, 50.0], [1m43.5s, 49.79], [1m49s, 49.79], [1m49.5s, 50.0]]
faults:
  - {at: 16.598s, do: cut_region, region: north, lose: replies, for: 1m2s}
  - {at: 1m21.437s, do: cut_region, region: north, for: 24s}
  - {at: 2m6.082s, do: cut_region, region: north, lose: replies, for: 3s}
  - {at: 1m36.869s, do: cut_region, region: south, lose: requests, for: 3s}
  - {at: 28.36s, do: reboot_devices, region: north, share: 1.0, for: 9s}
  - {at: 55.168s, do: reboot_devices, region: north, share: 0.5, for: 13s}
  - {at: 1m48.066s, do: reboot_devices, region: south, share: 0.5, for: 3s}
  - {at: 2m4.193s, do: reboot_devices, region: south, share: 0.2, for: 5s}
  - {at: 1m26.815s, do: pause, node: "leader:north", for: 16s}
amendments:
  - at: 51s
    mw:
      north: 0.035
      south: 0.05
  - at: 1m49s
    mw:
      north: 0.07
      south: 0.025
