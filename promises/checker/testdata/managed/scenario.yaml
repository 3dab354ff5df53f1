name: shared-battery
seed: 63
duration: 1m25s
cluster: {nodes: 5}
contract: {product: nordic-fcr-d-up, lease: 1m0s, sustain: 15m0s, cover_percent: 25}
regions:
  - {name: north, devices: 100, mw: 0.012}
fleet:
  homes: measured
  start: "10:59"
  mix: {battery: 1.0, water_heater: 0.0, ev_charger: 0.0}
  drift: 0.15
  noise_hz: 0.005
  chatty: {share: 0.0, factor: 1}
  clock: {skew: 0s, drift_ppm: 0.0}
  managed: {spot: 0.6, self_consumption: 0.3, prices: [50.0, 50.0, 50.0, 50.0, 50.0, 50.0, 50.0, 50.0, 50.0, 50.0, 160.0, 10.0, 20.0, 50.0, 50.0, 50.0, 50.0, 50.0, 140.0, 50.0, 50.0, 50.0, 50.0, 50.0]}
network: {rtt: 0s, rtt_p99: 0s, loss: 0.0, duplicate: 0.0}
frequency:
  points: [[0s, 50.0], [10s, 50.0], [12s, 49.6], [1m10s, 49.7], [1m15s, 50.0]]
