name: forgeries
seed: 30
duration: 20s
cluster: {nodes: 5}
contract: {product: static, lease: 2m0s, sustain: 15m0s, cover_percent: 25}
regions:
  - {name: north, devices: 300, mw: 0.22}
  - {name: south, devices: 150, mw: 0.1}
fleet:
  mix: {battery: 0.4, water_heater: 0.35, ev_charger: 0.25}
  drift: 0.15
  noise_hz: 0.005
  chatty: {share: 0.0, factor: 1}
  clock: {skew: 0s, drift_ppm: 0.0}
network: {rtt: 120ms, rtt_p99: 900ms, loss: 0.01, duplicate: 0.005}
frequency:
  points: [[0s, 50.0], [2s, 50.0], [3s, 49.6], [6s, 49.6], [6.4s, 50.0]]
