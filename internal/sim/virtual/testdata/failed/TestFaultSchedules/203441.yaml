name: whole-chaos-203441
seed: 203441
duration: 57s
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
network: {rtt: 10ms, rtt_p99: 75ms, loss: 0.08, duplicate: 0.05}
frequency:
  points: [[0s, 50.0], [5.16s, 50.0], [6.73s, 49.45], [10.97s, 49.45], [11.37s, 50.0]]
faults:
  - {at: 8.39s, do: isolate, node: "leader:south", one_way: true, for: 10.47s}
  - {at: 12.12s, do: isolate, node: 0, for: 11.98s}
  - {at: 12.49s, do: isolate, node: [0, "leader:north"], one_way: true, for: 11.56s}
  - {at: 12.53s, do: isolate, node: 3, for: 230ms}
  - {at: 13.01s, do: kill, node: 2, for: 13.86s}
