name: continuous-chaos-87
seed: 87
duration: 18m11s
cluster: {nodes: 5}
contract: {product: nordic-fcr-d-up, lease: 40s, sustain: 15m0s, cover_percent: 25}
regions:
  - {name: north, devices: 70, mw: 0.014}
  - {name: south, devices: 50, mw: 0.008}
fleet:
  homes: measured
  start: "10:58"
  mix: {battery: 1.0, water_heater: 0.0, ev_charger: 0.0}
  drift: 0.15
  noise_hz: 0.005
  chatty: {share: 0.01, factor: 20}
  clock: {skew: 1m0s, drift_ppm: 100.0}
  stuck: {share: 0.005}
  managed: {spot: 0.5, self_consumption: 0.5, continuous: true, charge: 0.5}
network: {rtt: 40ms, rtt_p99: 300ms, loss: 0.01, duplicate: 0.05}
frequency:
  points: [[0s, 50.0], [27.61s, 49.948], [42.13s, 49.992], [57.74s, 49.992], [1m20.56s, 50.018], [1m37.26s, 49.94], [1m54.08s, 50.029], [2m23.05s, 49.94], [2m33.53s, 49.951], [2m56.22s, 50.024], [3m17.27s, 49.953], [3m29.79s, 50.039], [3m53.53s, 50.0], [3m57.58s, 50.0], [3m59.34s, 49.6], [4m47.04s, 49.6], [4m47.44s, 50.0], [4m51.64s, 50.0], [4m52.24s, 49.6], [4m54.89s, 49.6], [4m55.29s, 50.0], [5m25.29s, 50.0], [5m37.22s, 50.039], [6m3.24s, 50.06], [6m35.61s, 50.026], [6m55.6s, 50.103], [7m22.09s, 49.96], [7m53.65s, 50.021], [8m26.19s, 50.041], [8m59.91s, 50.105], [9m27.58s, 50.063], [10m6.79s, 50.061], [10m29.3s, 50.07], [11m9.07s, 50.061], [11m26.14s, 50.102], [11m48.19s, 49.98], [12m26.92s, 50.009], [13m3.42s, 49.958], [13m30.84s, 50.064], [13m57.63s, 50.053], [14m25.85s, 50.1], [14m40.85s, 50.018], [15m15.21s, 49.94], [15m50.96s, 50.062], [16m28.04s, 50.031], [16m55.02s, 50.001], [17m7.67s, 50.108], [17m23.91s, 50.002], [17m37.28s, 50.076], [17m57.37s, 50.081]]
faults:
  - {at: 4m49.31s, do: kill, node: all, for: 2.04s}
  - {at: 4m53.17s, do: clock, node: "leader:south", by: 12s, for: 4.59s}
  - {at: 4m56.56s, do: rollback, node: "leader:south", age: 23.59s, for: 8.25s}
  - {at: 4m57.37s, do: isolate, node: [2, 1, "leader:south"], for: 430ms}
continuous:
  product: continental-fcr
  sales:
    - at: 1m30s
      for: 720h0m0s
      mw: {north: 0.0105, south: 0.0075}
