name: continuous-chaos-21
seed: 21
duration: 9m8s
cluster: {nodes: 5, zones: 3, zone_rtt: 80ms}
contract: {product: nordic-fcr-d-up, lease: 40s, sustain: 15m0s, cover_percent: 25}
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
  managed: {spot: 0.5, self_consumption: 0.5, continuous: true, charge: 0.4}
network: {rtt: 120ms, rtt_p99: 900ms, loss: 0.03, duplicate: 0.005}
frequency:
  points: [[0s, 50.0], [17.43s, 49.981], [40.02s, 50.011], [1m14.23s, 49.967], [1m32.32s, 49.96], [1m45.32s, 50.009], [2m0.44s, 49.962], [2m13.89s, 50.099], [2m46.78s, 50.041], [3m14.71s, 49.956], [3m37.68s, 50.002], [3m53.64s, 49.988], [4m25.44s, 50.0], [4m29.38s, 50.0], [4m30.65s, 49.7], [4m33s, 49.7], [4m33.4s, 50.0], [5m3.4s, 50.0], [5m13.41s, 50.057], [5m48.72s, 50.084], [6m19.38s, 50.013], [6m49.14s, 49.972], [7m3.72s, 50.007], [7m22.74s, 50.101], [7m36.6s, 50.025], [7m47.64s, 50.076], [8m11.64s, 49.96], [8m33.24s, 50.045]]
faults:
  - {at: 4m35.1s, do: pause, node: ["leader:north", 3], for: 2.05s}
  - {at: 4m35.11s, do: wipe, node: 2, for: 11.59s}
  - {at: 4m35.12s, do: wipe, node: "leader:south", for: 80ms}
continuous:
  product: nordic-fcr-n
  sales:
    - at: 1m30s
      for: 3m2.5s
      mw: {north: 0.021, south: 0.025}
    - at: 4m32.5s
      for: 1m24.94s
      mw: {north: 0.035, south: 0.025}
