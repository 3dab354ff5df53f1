name: hand-over-7400008
seed: 7400008
duration: 3m10s
cluster: {nodes: 5}
contract: {product: droop, lease: 12s, sustain: 20s, cover_percent: 100}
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
network: {rtt: 120ms, rtt_p99: 900ms, loss: 0.01, duplicate: 0.0}
frequency:
  points: [[0s, 50.0], [50s, 50.0], [50.5s, 49.5], [56s, 49.5], [56.5s, 50.0], [1m40s, 50.0], [1m40.5s, 49.6], [1m55s, 49.6], [1m55.5s, 50.0]]
faults:
  - {at: 68ms, do: cut_region, region: north, lose: replies, share: 0.3, for: 13s}
  - {at: 21.82s, do: cut_region, region: north, lose: requests, share: 0.8, for: 16s}
  - {at: 54.811s, do: cut_region, region: north, lose: replies, share: 0.8, for: 1m1s}
  - {at: 1m56.883s, do: cut_region, region: north, lose: replies, for: 5s}
  - {at: 31.73s, do: cut_region, region: south, lose: requests, share: 0.3, for: 18s}
  - {at: 1m8.807s, do: cut_region, region: south, lose: replies, for: 20s}
  - {at: 1m55.251s, do: cut_region, region: south, share: 0.8, for: 11s}
  - {at: 6.809s, do: reboot_devices, region: east, share: 1.0, for: 20s}
  - {at: 28.487s, do: reboot_devices, region: east, share: 0.2, for: 13s}
  - {at: 1m21.554s, do: reboot_devices, region: south, share: 0.5, for: 5s}
  - {at: 1m32.716s, do: reboot_devices, region: east, share: 0.5, for: 1s}
  - {at: 1m58.669s, do: reboot_devices, region: east, share: 1.0, for: 11s}
  - {at: 1m21.247s, do: isolate, node: [3, 4], for: 10s}
  - {at: 1m44.752s, do: pause, node: "leader:north", for: 19s}
amendments:
  - at: 32s
    mw:
      north: 0.035
      south: 0.04
