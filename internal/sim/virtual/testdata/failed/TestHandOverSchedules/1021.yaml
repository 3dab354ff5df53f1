name: hand-over-1021
seed: 1021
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
network: {rtt: 0s, rtt_p99: 0s, loss: 0.0, duplicate: 0.0}
frequency:
  points: [[0s, 50.0], [54s, 50.0], [54.5s, 49.75], [1m24s, 49.75], [1m24.5s, 50.0]]
faults:
  - {at: 9.803s, do: cut_region, region: north, lose: replies, for: 44s}
  - {at: 1m12.808s, do: cut_region, region: north, lose: requests, for: 13s}
  - {at: 1m49.06s, do: cut_region, region: north, lose: replies, share: 0.3, for: 20s}
  - {at: 44.767s, do: cut_region, region: south, share: 0.3, for: 10s}
  - {at: 10.064s, do: reboot_devices, region: east, share: 0.5, for: 19s}
  - {at: 1m12.871s, do: reboot_devices, region: south, share: 1.0, for: 18s}
  - {at: 1m33.445s, do: reboot_devices, region: east, share: 0.5, for: 20s}
  - {at: 1m28.192s, do: pause, node: [0, 1, 2], for: 11s}
  - {at: 1m41.497s, do: isolate, node: "leader:north", for: 19s}
amendments:
  - at: 53s
    for: 45s
    product: static
    mw:
      north: 0.05
      south: 0.025
