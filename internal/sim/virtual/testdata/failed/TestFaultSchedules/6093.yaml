name: brief-chaos-6093
seed: 6093
duration: 1m14s
cluster: {nodes: 5, zones: 3, zone_rtt: 80ms}
contract: {product: droop, lease: 24s, sustain: 15m0s, cover_percent: 25}
regions:
  - {name: north, devices: 200, mw: 0.14}
  - {name: south, devices: 120, mw: 0.07}
fleet:
  mix: {battery: 0.4, water_heater: 0.35, ev_charger: 0.25}
  drift: 0.15
  noise_hz: 0.005
  chatty: {share: 0.01, factor: 20}
  clock: {skew: 1m0s, drift_ppm: 100.0}
network: {rtt: 120ms, rtt_p99: 900ms, loss: 0.01, duplicate: 0.005, sticky: 0.8, burst: 2s, rebind: 30s}
frequency:
  points: [[0s, 50.0], [4.21s, 50.0], [5.8s, 49.6], [8.99s, 49.6], [9.39s, 50.0], [18.9s, 50.0], [20.05s, 49.45], [23.3s, 49.45], [23.7s, 50.0]]
faults:
  - {at: 6.82s, do: rollback_devices, age: 18.82s, region: north, share: 1.0, for: 1.75s}
  - {at: 10.22s, do: reboot_devices, share: 1.0, for: 3.77s}
  - {at: 10.95s, do: isolate, node: ["leader:north", 2], for: 1.88s}
  - {at: 11.1s, do: pause, node: [3, "leader:north"], for: 5.47s}
  - {at: 15.43s, do: pause, node: "leader:south", for: 10.65s}
  - {at: 25.11s, do: pause, node: "leader:north", for: 610ms}
  - {at: 25.53s, do: isolate, node: [1, "leader:south"], one_way: true, for: 830ms}
