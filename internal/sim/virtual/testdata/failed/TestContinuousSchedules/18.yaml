name: continuous-chaos-18
seed: 18
duration: 8m25s
cluster: {nodes: 5}
contract: {product: nordic-fcr-d-up, lease: 1m0s, sustain: 15m0s, cover_percent: 25}
regions:
  - {name: north, devices: 70, mw: 0.014}
  - {name: south, devices: 50, mw: 0.008}
fleet:
  homes: measured
  start: "03:00"
  mix: {battery: 1.0, water_heater: 0.0, ev_charger: 0.0}
  drift: 0.15
  noise_hz: 0.005
  chatty: {share: 0.01, factor: 20}
  clock: {skew: 1m0s, drift_ppm: 100.0}
  hostile: {share: 0.005}
  managed: {spot: 0.5, self_consumption: 0.5, continuous: true, charge: 0.6}
network: {rtt: 10ms, rtt_p99: 75ms, loss: 0.03, duplicate: 0.005}
frequency:
  points: [[0s, 50.0], [31.86s, 49.985], [41.89s, 50.102], [1m14.79s, 50.079], [1m32.63s, 50.079], [1m46.81s, 50.084], [2m15.07s, 50.034], [2m42.08s, 49.962], [3m6.23s, 50.0], [3m9.8s, 50.0], [3m11.18s, 49.6], [3m15.27s, 49.6], [3m15.67s, 50.0], [3m22.35s, 50.0], [3m23.09s, 49.6], [3m27.17s, 49.6], [3m27.57s, 50.0], [3m57.57s, 50.0], [4m36.06s, 50.064], [4m58.17s, 49.981], [5m27.91s, 50.029], [5m48.69s, 49.996], [5m58.88s, 50.057], [6m33.97s, 50.1], [7m6.86s, 50.044], [7m34.92s, 50.004], [8m10.57s, 49.964]]
faults:
  - {at: 3m9.91s, do: rollback, node: [4, "leader:north"], age: 2.66s, for: 2.66s}
  - {at: 3m16.64s, do: kill, node: all, for: 2.74s}
  - {at: 3m16.85s, do: kill, node: all, for: 3.56s}
  - {at: 3m16.99s, do: kill, node: 0, for: 280ms}
  - {at: 3m19.12s, do: rollback, node: 4, age: 9.38s, for: 270ms}
  - {at: 3m28.41s, do: isolate, node: "leader:south", one_way: true, for: 260ms}
  - {at: 3m29.07s, do: isolate, node: "leader:south", one_way: true, for: 14.38s}
  - {at: 3m29.23s, do: kill, node: ["leader:north", 4], for: 70ms}
  - {at: 3m29.44s, do: kill, node: 3, for: 11.48s}
  - {at: 3m31.34s, do: kill, node: "leader:south", for: 1.01s}
growth:
  - at: 2m46.76s
    move: {from: north, to: south, devices: 8}
continuous:
  product: nordic-fcr-n
  sales:
    - at: 1m30s
      for: 1m37.73s
      mw: {north: 0.035, south: 0.025}
    - at: 3m7.73s
      for: 2m6.5s
      mw: {north: 0.035, south: 0.025}
