name: continuous-chaos-34
seed: 34
duration: 9m17s
cluster: {nodes: 5, zones: 3, zone_rtt: 2ms}
contract: {product: nordic-fcr-d-up, lease: 40s, sustain: 15m0s, cover_percent: 25}
regions:
  - {name: north, devices: 70, mw: 0.014}
  - {name: south, devices: 50, mw: 0.008}
fleet:
  homes: measured
  start: "13:00"
  mix: {battery: 1.0, water_heater: 0.0, ev_charger: 0.0}
  drift: 0.15
  noise_hz: 0.005
  chatty: {share: 0.01, factor: 20}
  clock: {skew: 1m0s, drift_ppm: 100.0}
  managed: {spot: 0.5, self_consumption: 0.5, continuous: true, charge: 0.5}
network: {rtt: 40ms, rtt_p99: 300ms, loss: 0.03, duplicate: 0.005}
frequency:
  points: [[0s, 50.0], [36.44s, 50.044], [1m15.54s, 49.943], [1m36.16s, 50.099], [1m56.3s, 50.043], [2m27.9s, 50.025], [3m3.48s, 50.069], [3m19.49s, 50.068], [3m53.51s, 50.0], [4m4.3s, 50.0], [4m7.43s, 50.0], [4m8.93s, 49.7], [4m13.82s, 49.7], [4m14.22s, 50.0], [4m17.26s, 50.0], [4m19.22s, 49.7], [4m23.33s, 49.7], [4m23.73s, 50.0], [4m53.73s, 50.0], [5m4.65s, 49.992], [5m15.4s, 49.955], [5m44.03s, 50.013], [6m19.13s, 49.964], [6m51.15s, 50.079], [7m30.55s, 49.969], [7m45.24s, 49.956], [8m24.07s, 50.015], [9m4.05s, 50.1]]
faults:
  - {at: 4m15.19s, do: isolate, node: "leader:south", for: 2.41s}
  - {at: 4m15.36s, do: isolate, node: "leader:north", one_way: true, for: 1.46s}
  - {at: 4m15.62s, do: isolate, node: "leader:south", for: 120ms}
  - {at: 4m15.67s, do: kill, node: 0, for: 740ms}
  - {at: 4m16.05s, do: rollback, node: "leader:north", age: 4.27s, for: 1.6s}
  - {at: 4m24.56s, do: rollback, node: 3, age: 17.71s, for: 210ms}
  - {at: 4m25.78s, do: rollback_devices, age: 51.72s, share: 0.2, for: 350ms}
continuous:
  product: continental-fcr
  sales:
    - at: 1m30s
      for: 2m36.91s
      mw: {north: 0.035, south: 0.015}
    - at: 4m6.91s
      for: 1m59.39s
      mw: {north: 0.035, south: 0.025}
