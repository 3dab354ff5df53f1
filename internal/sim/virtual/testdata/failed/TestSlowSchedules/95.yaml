name: brief-chaos-8589934687
seed: 8589934687
duration: 1m4s
cluster: {nodes: 5}
contract: {product: static, lease: 2m0s, sustain: 15m0s}
regions:
  - {name: north, devices: 200, mw: 0.14}
  - {name: south, devices: 120, mw: 0.07}
fleet:
  mix: {battery: 0.4, water_heater: 0.35, ev_charger: 0.25}
  drift: 0.15
  noise_hz: 0.005
  chatty: {share: 0.01, factor: 20}
  clock: {skew: 1m0s, drift_ppm: 100.0}
network: {rtt: 10ms, rtt_p99: 75ms, loss: 0.03, duplicate: 0.05}
frequency:
  points: [[0s, 50.0], [5.01s, 50.0], [6.51s, 49.45], [10.22s, 49.45], [10.62s, 50.0], [14.52s, 50.0], [16.14s, 49.6], [20.78s, 49.6], [21.18s, 50.0]]
faults:
  - {at: 4.21s, do: isolate, node: "leader:north", one_way: true, for: 12.6s}
  - {at: 7.91s, do: clock, node: 3, by: -3s, for: 3.2s}
  - {at: 8.81s, do: clock, node: 3, by: 1m30s, for: 6.31s}
  - {at: 11.39s, do: isolate, node: [4, "leader:north"], one_way: true, for: 1.16s}
  - {at: 11.55s, do: rollback, node: ["leader:north", 2], age: 4.85s, for: 390ms}
  - {at: 17.27s, do: isolate, node: ["leader:south", 3], for: 11.71s}
  - {at: 22.05s, do: wipe, node: 2, for: 11.69s}
  - {at: 22.29s, do: rollback, node: 2, age: 11.87s, for: 280ms}
  - {at: 22.67s, do: wipe, node: 2, for: 2.66s}
