name: brief-chaos-4294967913
seed: 4294967913
duration: 55s
cluster: {nodes: 5}
contract: {product: droop, lease: 24s, sustain: 15m0s}
regions:
  - {name: north, devices: 200, mw: 0.14}
  - {name: south, devices: 120, mw: 0.07}
fleet:
  mix: {battery: 0.4, water_heater: 0.35, ev_charger: 0.25}
  drift: 0.15
  noise_hz: 0.005
  chatty: {share: 0.01, factor: 20}
  clock: {skew: 1m0s, drift_ppm: 100.0}
network: {rtt: 40ms, rtt_p99: 300ms, loss: 0.01, duplicate: 0.005}
frequency:
  points: [[0s, 50.0], [3.85s, 50.0], [5.23s, 49.45], [9.94s, 49.45], [10.34s, 50.0]]
faults:
  - {at: 8.15s, do: kill, node: [4, "leader:south"], for: 330ms}
  - {at: 11.43s, do: pause, node: ["leader:north", 1], for: 3.74s}
  - {at: 11.51s, do: kill, node: 3, for: 3.49s}
  - {at: 12.01s, do: wipe, node: "leader:north", for: 12.05s}
  - {at: 16.99s, do: isolate, node: [3, 0, "leader:south"], for: 400ms}
