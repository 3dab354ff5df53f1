name: continuous-chaos-27
seed: 27
duration: 8m35s
cluster: {nodes: 5, zones: 3, zone_rtt: 80ms}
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
  managed: {spot: 0.5, self_consumption: 0.5, continuous: true, charge: 0.5}
network: {rtt: 120ms, rtt_p99: 900ms, loss: 0.08, duplicate: 0.005}
frequency:
  points: [[0s, 50.0], [12.64s, 50.0], [33.84s, 49.953], [1m4.14s, 50.095], [1m23.46s, 50.058], [1m40.8s, 49.976], [1m58.57s, 50.01], [2m16.43s, 50.04], [2m40.13s, 50.102], [3m18.3s, 50.0], [3m22.04s, 50.0], [3m22.76s, 49.6], [3m24.87s, 49.6], [3m25.27s, 50.0], [3m36.71s, 50.0], [3m38.24s, 49.7], [3m42.7s, 49.7], [3m43.1s, 50.0], [4m13.1s, 50.0], [4m33.55s, 50.102], [5m12.47s, 49.941], [5m34.87s, 50.012], [6m9.87s, 50.095], [6m33.36s, 50.07], [7m8.4s, 50.031], [7m39.88s, 50.045], [8m9.17s, 50.071], [8m21.39s, 49.94]]
faults:
  - {at: 3m22.74s, do: isolate, node: "leader:north", one_way: true, for: 3.75s}
  - {at: 3m26.28s, do: kill, node: [3, "leader:north", 0], for: 490ms}
  - {at: 3m28.48s, do: meddle, for: 23.5s}
  - {at: 3m38.81s, do: wipe, node: ["leader:south", 3], for: 15.26s}
  - {at: 3m41.81s, do: kill, node: "zone:2", for: 2.36s}
  - {at: 3m45.01s, do: isolate, node: "zone:1", for: 1.82s}
growth:
  - at: 2m44.7s
    move: {from: north, to: south, devices: 8}
continuous:
  product: nordic-fcr-n
  sales:
    - at: 1m30s
      for: 1m55.07s
      mw: {north: 0.021, south: 0.025}
    - at: 3m25.07s
      for: 1m59.23s
      mw: {north: 0.0105, south: 0.025}
