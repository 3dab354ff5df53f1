name: small-regions-5225
seed: 5225
duration: 4m0s
cluster: {nodes: 5}
contract: {product: droop, lease: 2m0s, sustain: 15m0s, cover_percent: 25}
regions:
  - {name: valley, devices: 200, mw: 0.15}
  - {name: uplands, devices: 120, mw: 0.09}
  - {name: islands, devices: 40, mw: 0.03}
fleet:
  mix: {battery: 0.4, water_heater: 0.35, ev_charger: 0.25}
  drift: 0.15
  noise_hz: 0.005
  chatty: {share: 0.0, factor: 1}
  clock: {skew: 0s, drift_ppm: 0.0}
network: {rtt: 120ms, rtt_p99: 900ms, loss: 0.01, duplicate: 0.005}
frequency:
  points: [[0s, 50.0], [1m0s, 49.9], [1m30s, 49.787], [1m40s, 49.83], [2m0s, 49.79], [2m30s, 49.95]]
