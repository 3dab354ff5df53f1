name: continuous-chaos-25
seed: 25
duration: 8m58s
cluster: {nodes: 5}
contract: {product: nordic-fcr-d-up, lease: 40s, sustain: 15m0s, cover_percent: 25}
regions:
  - {name: north, devices: 70, mw: 0.014}
  - {name: south, devices: 50, mw: 0.008}
fleet:
  homes: measured
  start: "18:00"
  mix: {battery: 1.0, water_heater: 0.0, ev_charger: 0.0}
  drift: 0.15
  noise_hz: 0.005
  chatty: {share: 0.01, factor: 20}
  clock: {skew: 1m0s, drift_ppm: 100.0}
  stuck: {share: 0.005}
  managed: {spot: 0.5, self_consumption: 0.5, continuous: true, charge: 0.5}
network: {rtt: 120ms, rtt_p99: 900ms, loss: 0.01, duplicate: 0.05}
frequency:
  points: [[0s, 50.0], [29.08s, 50.079], [1m8.19s, 50.101], [1m36.09s, 49.98], [2m15.65s, 50.105], [2m53.91s, 50.095], [3m23.21s, 49.977], [3m48.87s, 50.0], [3m54s, 50.0], [3m55.32s, 49.7], [4m31.69s, 49.7], [4m32.09s, 50.0], [5m2.09s, 50.0], [5m18.15s, 50.048], [5m55.38s, 50.097], [6m15.59s, 49.961], [6m40.48s, 50.084], [7m11.51s, 49.984], [7m23.63s, 50.094], [7m46.12s, 50.079], [8m13.9s, 50.071], [8m25.36s, 50.062]]
faults:
  - {at: 3m49.81s, do: meter, hz: 50.0, for: 4.37s}
  - {at: 3m49.95s, do: meter, hz: 49.7, for: 17.83s}
  - {at: 4m33.5s, do: wipe, node: "leader:north", for: 440ms}
  - {at: 4m34.09s, do: meter, for: 240ms}
  - {at: 4m34.2s, do: wipe, node: 2, for: 420ms}
  - {at: 4m25.23s, do: upgrade, node: 0, for: 610ms}
  - {at: 4m28.23s, do: upgrade, node: 3, for: 880ms}
  - {at: 4m31.23s, do: upgrade, node: 1, for: 240ms}
  - {at: 4m34.23s, do: upgrade, node: 4, for: 650ms}
  - {at: 4m37.23s, do: upgrade, node: 2, for: 480ms}
continuous:
  product: continental-fcr
  sales:
    - at: 1m30s
      for: 2m23.06s
      mw: {north: 0.0105, south: 0.015}
    - at: 3m53.06s
      for: 1m54.81s
      mw: {north: 0.035, south: 0.0075}
