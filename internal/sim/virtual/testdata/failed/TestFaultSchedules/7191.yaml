name: whole-chaos-7191
seed: 7191
duration: 57s
cluster: {nodes: 5}
contract: {product: droop, lease: 12s, sustain: 15m0s}
regions:
  - {name: north, devices: 200, mw: 0.14}
  - {name: south, devices: 120, mw: 0.07}
fleet:
  mix: {battery: 0.4, water_heater: 0.35, ev_charger: 0.25}
  drift: 0.15
  noise_hz: 0.005
  chatty: {share: 0.01, factor: 20}
  clock: {skew: 1m0s, drift_ppm: 100.0}
network: {rtt: 120ms, rtt_p99: 900ms, loss: 0.08, duplicate: 0.05}
frequency:
  points: [[0s, 50.0], [3.94s, 50.0], [4.6s, 49.7], [6.81s, 49.7], [7.21s, 50.0], [14.61s, 50.0], [16.18s, 49.6], [21.11s, 49.6], [21.51s, 50.0]]
faults:
  - {at: 7.95s, do: isolate, node: "leader:south", for: 2.74s}
  - {at: 7.98s, do: pause, node: [4, 0, 1], for: 12.96s}
  - {at: 8.32s, do: isolate, node: ["leader:north", 0], for: 270ms}
  - {at: 14.45s, do: pause, node: [3, "leader:south"], for: 2.72s}
  - {at: 23.05s, do: pause, node: "leader:south", for: 270ms}
  - {at: 23.2s, do: isolate, node: ["leader:south", 2], for: 3.65s}
  - {at: 23.21s, do: isolate, node: ["leader:south", 1], for: 300ms}
  - {at: 23.23s, do: rollback, node: "leader:north", age: 21.63s, for: 3.3s}
  - {at: 23.26s, do: rollback, node: 1, age: 19.39s, for: 520ms}
