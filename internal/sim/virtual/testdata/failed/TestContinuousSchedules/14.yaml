name: continuous-chaos-14
seed: 14
duration: 10m19s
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
  managed: {spot: 0.5, self_consumption: 0.5, continuous: true, charge: 0.6}
network: {rtt: 40ms, rtt_p99: 300ms, loss: 0.01, duplicate: 0.05}
frequency:
  points: [[0s, 50.0], [11.49s, 49.96], [28.21s, 50.077], [54.14s, 49.973], [1m20.01s, 50.107], [1m30.39s, 50.059], [1m52.54s, 50.101], [2m11.13s, 49.948], [2m24.57s, 50.03], [2m42.26s, 50.04], [2m59.72s, 50.038], [3m13.17s, 50.058], [3m26.45s, 50.093], [3m50.39s, 50.108], [4m22.57s, 50.0], [4m26.73s, 50.0], [4m27.67s, 49.7], [5m6.95s, 49.7], [5m7.35s, 50.0], [5m37.35s, 50.0], [6m10.66s, 50.055], [6m26.47s, 49.965], [6m46.31s, 50.014], [7m10.58s, 50.089], [7m30.95s, 49.956], [7m54.09s, 50.03], [8m31.03s, 49.973], [8m54.18s, 50.041], [9m13.67s, 49.947], [9m23.68s, 49.954], [9m40.23s, 50.075], [9m57s, 49.988]]
faults:
  - {at: 5m8.64s, do: rollback, node: "leader:south", age: 1.65s, for: 170ms}
  - {at: 5m8.86s, do: kill, node: "leader:north", for: 490ms}
continuous:
  product: continental-fcr
  sales:
    - at: 1m30s
      for: 2m55.76s
      mw: {north: 0.0105, south: 0.0075}
    - at: 4m25.76s
      for: 2m42.81s
      mw: {north: 0.035, south: 0.0075}
