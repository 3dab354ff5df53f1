name: products
seed: 3
duration: 2m15s
cluster: {nodes: 5, shard_size: 50000}
contract: {product: static, lease: 1m0s, sustain: 15m0s, cover_percent: 25}
regions:
  - {name: north, devices: 70, mw: 0.02, product: nordic-fcr-d-up}
  - {name: south, devices: 60, mw: 0.04, product: nordic-ffr}
  - {name: east, devices: 40, mw: 0.025}
fleet:
  mix: {battery: 0.4, water_heater: 0.35, ev_charger: 0.25}
  drift: 0.15
  noise_hz: 0.005
  chatty: {share: 0.0, factor: 1}
  clock: {skew: 0s, drift_ppm: 0.0}
network: {rtt: 0s, rtt_p99: 0s, loss: 0.0, duplicate: 0.0}
frequency:
  points: [[0s, 50.0], [22s, 50.0], [22.5s, 49.6], [27s, 49.6], [27.5s, 50.0]]
growth:
  - at: 0s
    enroll: {east: 10}
    move: {from: south, to: east, devices: 12}
