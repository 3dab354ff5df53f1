name: drawn-30
seed: 30
duration: 45s
cluster: {nodes: 5, zones: 3, zone_rtt: 24ms}
contract: {product: static, lease: 2m0s, sustain: 15m0s, cover_percent: 25}
regions:
  - {name: north, devices: 700, mw: 0.5}
  - {name: south, devices: 300, mw: 0.2}
fleet:
  mix: {battery: 0.4, water_heater: 0.35, ev_charger: 0.25}
  drift: 0.15
  noise_hz: 0.005
  chatty: {share: 0.0, factor: 1}
  clock: {skew: 0s, drift_ppm: 0.0}
network: {rtt: 72ms, rtt_p99: 504ms, loss: 0.019609186987387166, duplicate: 0.0, sticky: 0.5929568694247854, burst: 1.082s}
frequency:
  points: [[0s, 50.0], [5s, 50.0], [6s, 49.6], [9s, 49.6], [9.4s, 50.0]]
