name: hand-over-6200024
seed: 6200024
duration: 3m10s
cluster: {nodes: 5}
contract: {product: static, lease: 12s, sustain: 15m0s, cover_percent: 25}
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
  points: [[0s, 50.0], [56s, 50.0], [56.5s, 49.79], [1m11s, 49.79], [1m11.5s, 50.0], [1m34s, 50.0], [1m34.5s, 49.81], [1m40s, 49.81], [1m40.5s, 50.0], [2m2s, 50.0], [2m2.5s, 49.81], [2m4s, 49.81], [2m4.5s, 50.0]]
faults:
  - {at: 26.106s, do: cut_region, region: north, lose: requests, for: 24s}
  - {at: 1m0.368s, do: cut_region, region: north, for: 32s}
  - {at: 1m49.191s, do: cut_region, region: north, lose: replies, for: 20s}
  - {at: 1m7.38s, do: cut_region, region: south, lose: requests, for: 35s}
  - {at: 1.399s, do: reboot_devices, region: east, share: 1.0, for: 15s}
  - {at: 55.109s, do: reboot_devices, region: north, share: 0.2, for: 8s}
  - {at: 1m58.514s, do: reboot_devices, region: east, share: 0.2, for: 11s}
  - {at: 1m11.42s, do: isolate, node: [0, 1, 2], for: 19s}
  - {at: 1m40.394s, do: isolate, node: "leader:north", for: 24s}
amendments:
  - at: 56s
    for: 45s
    mw:
      north: 0.05
      south: 0.04
  - at: 2m4s
    mw:
      north: 0.035
      south: 0.025
