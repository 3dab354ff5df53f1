# Leaders that do not know they have been replaced, while a wall clock is wrong.
name: zombies
seed: 33
duration: 45s
contract: {product: droop, lease: 24s, sustain: 15m}
regions:
  - {name: north, devices: 2400, mw: 1.8}
  - {name: south, devices: 1200, mw: 0.9}
  - {name: islands, devices: 400, mw: 0.3}
fleet:
  chatty: {share: 0.01, factor: 20}
  clock: {skew: 1m, drift_ppm: 100}
network: {rtt: 120ms, rtt_p99: 900ms, loss: 0.01, duplicate: 0.005}
frequency:
  points: [[0s, 50.0], [2s, 50.0], [3s, 49.6], [6s, 49.6], [6.4s, 50.0], [14s, 50.0], [15s, 49.45], [18s, 49.45], [18.4s, 50.0]]
faults:
  - {at: 1s, do: clock, node: 2, by: -90s, for: 25s}
  - {at: 7.5s, do: pause, node: "leader:north", for: 6s}
  - {at: 19.4s, do: isolate, node: "leader:north", one_way: true, for: 6s}
  - {at: 19.6s, do: isolate, node: "leader:south", for: 4s}
