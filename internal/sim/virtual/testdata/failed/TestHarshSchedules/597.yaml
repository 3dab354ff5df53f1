name: brief-chaos-4294967893
seed: 4294967893
duration: 57s
cluster: {nodes: 5}
contract: {product: droop, lease: 2m0s, sustain: 15m0s}
regions:
  - {name: north, devices: 200, mw: 0.14}
  - {name: south, devices: 120, mw: 0.07}
fleet:
  mix: {battery: 0.4, water_heater: 0.35, ev_charger: 0.25}
  drift: 0.15
  noise_hz: 0.005
  chatty: {share: 0.01, factor: 20}
  clock: {skew: 1m0s, drift_ppm: 100.0}
network: {rtt: 120ms, rtt_p99: 900ms, loss: 0.01, duplicate: 0.005}
frequency:
  points: [[0s, 50.0], [4.42s, 50.0], [5.5s, 49.45], [9.37s, 49.45], [9.77s, 50.0]]
faults:
  - {at: 10.82s, do: isolate, node: "leader:north", for: 15.54s}
  - {at: 11.13s, do: clock, node: 0, by: 1m30s, for: 14.11s}
  - {at: 11.46s, do: kill, node: "leader:south", for: 2.01s}
  - {at: 11.65s, do: isolate, node: [2, 1], one_way: true, for: 12.68s}
