name: fcr-n
seed: 64
duration: 5m0s
cluster: {nodes: 5}
contract: {product: nordic-fcr-d-up, lease: 40s, sustain: 15m0s, cover_percent: 25}
regions:
  - {name: north, devices: 14, mw: 0.003}
  - {name: south, devices: 10, mw: 0.002}
fleet:
  homes: measured
  start: "11:00"
  mix: {battery: 1.0, water_heater: 0.0, ev_charger: 0.0}
  drift: 0.15
  noise_hz: 0.005
  chatty: {share: 0.0, factor: 1}
  clock: {skew: 0s, drift_ppm: 0.0}
  managed: {spot: 0.5, self_consumption: 0.5, continuous: true, charge: 0.5}
network: {rtt: 0s, rtt_p99: 0s, loss: 0.0, duplicate: 0.0}
frequency:
  points: [[0s, 50.0], [1m0s, 49.94], [1m20s, 50.08], [1m40s, 49.96], [1m43s, 49.6], [1m50s, 49.7], [1m53s, 49.97], [2m20s, 50.07], [2m50s, 50.0]]
continuous:
  product: nordic-fcr-n
  sales:
    - at: 50s
      for: 1m40s
      mw: {north: 0.008, south: 0.005}
