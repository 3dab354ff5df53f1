name: continuous-chaos-6
seed: 6
duration: 8m53s
cluster: {nodes: 5}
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
  managed: {spot: 0.5, self_consumption: 0.5, continuous: true, charge: 0.6}
network: {rtt: 40ms, rtt_p99: 300ms, loss: 0.08, duplicate: 0.005}
frequency:
  points: [[0s, 50.0], [34.25s, 50.079], [57.51s, 50.08], [1m17.89s, 49.946], [1m55.07s, 50.099], [2m8.66s, 49.972], [2m36.37s, 50.05], [3m0.33s, 50.103], [3m41.94s, 50.0], [3m47.72s, 50.0], [3m49.64s, 49.6], [3m53.46s, 49.6], [3m53.86s, 50.0], [4m23.86s, 50.0], [5m1.63s, 50.11], [5m28.05s, 49.951], [6m0.64s, 50.103], [6m21.84s, 50.086], [6m37.47s, 50.098], [7m11.1s, 49.959], [7m49.44s, 49.941], [8m19.24s, 50.032]]
faults:
  - {at: 3m43.51s, do: meddle, for: 23.03s}
  - {at: 3m48.97s, do: wipe, node: 0, for: 3.67s}
  - {at: 3m54.95s, do: rollback, node: 0, age: 10.26s, for: 3.41s}
  - {at: 3m56.52s, do: rollback, node: 0, age: 3.6s, for: 3.23s}
  - {at: 4m1.58s, do: cut_region, region: south, for: 470ms}
  - {at: 3m42.5s, do: upgrade, node: 0, for: 650ms}
  - {at: 3m45.5s, do: upgrade, node: 1, for: 800ms}
  - {at: 3m48.5s, do: upgrade, node: 2, for: 410ms}
  - {at: 3m51.5s, do: upgrade, node: 3, for: 1.27s}
  - {at: 3m54.5s, do: upgrade, node: 4, for: 1.15s}
continuous:
  product: nordic-fcr-n
  sales:
    - at: 1m30s
      for: 2m20.4s
      mw: {north: 0.0105, south: 0.025}
    - at: 3m50.4s
      for: 1m52.54s
      mw: {north: 0.021, south: 0.025}
