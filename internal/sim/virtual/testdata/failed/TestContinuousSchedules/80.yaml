name: continuous-chaos-80
seed: 80
duration: 8m56s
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
  managed: {spot: 0.5, self_consumption: 0.5, continuous: true, charge: 0.5}
network: {rtt: 40ms, rtt_p99: 300ms, loss: 0.03, duplicate: 0.05}
frequency:
  points: [[0s, 50.0], [23.82s, 50.11], [42.85s, 50.01], [1m13.06s, 50.076], [1m48.67s, 50.035], [2m11.85s, 49.978], [2m37.18s, 50.109], [3m16.7s, 50.078], [3m41.3s, 50.081], [4m7.52s, 50.0], [4m13.07s, 50.0], [4m13.84s, 49.45], [4m17.18s, 49.45], [4m17.58s, 50.0], [4m24.76s, 50.0], [4m25.75s, 49.6], [4m30.68s, 49.6], [4m31.08s, 50.0], [5m1.08s, 50.0], [5m22.21s, 50.061], [5m46.59s, 50.054], [6m17.24s, 50.086], [6m37.37s, 49.968], [7m6.15s, 49.955], [7m43.89s, 49.98], [7m57.51s, 49.95], [8m10.32s, 50.038]]
faults:
  - {at: 4m18.73s, do: isolate, node: 1, for: 710ms}
  - {at: 4m18.75s, do: starve, node: all, share: 0.5, for: 880ms}
  - {at: 4m19.57s, do: starve, node: [2, "leader:north"], share: 0.9, for: 4.46s}
  - {at: 4m32.38s, do: kill, node: "zone:0", for: 2.13s}
  - {at: 4m32.9s, do: isolate, node: "leader:south", for: 2.48s}
  - {at: 4m33.07s, do: starve, node: "zone:2", share: 0.5, for: 290ms}
  - {at: 4m8.6s, do: upgrade, node: 4, for: 1.23s}
  - {at: 4m11.6s, do: upgrade, node: 0, for: 350ms}
  - {at: 4m14.6s, do: upgrade, node: 3, for: 1.15s}
  - {at: 4m17.6s, do: upgrade, node: 1, for: 960ms}
  - {at: 4m20.6s, do: upgrade, node: 2, for: 890ms}
continuous:
  product: nordic-fcr-n
  sales:
    - at: 1m30s
      for: 2m39.9s
      mw: {north: 0.021, south: 0.0075}
    - at: 4m9.9s
      for: 1m35.62s
      mw: {north: 0.0105, south: 0.0075}
