# The south has sold more than its homes can give. Others cover what they may, and the rest shows as a shortfall.
name: oversold
seed: 25
duration: 5m
cluster: {nodes: 5}
contract: {product: static, lease: 120s, sustain: 15m}
regions:
  - {name: north, devices: 72000, mw: 54}
  - {name: central, devices: 54000, mw: 40.5}
  - {name: south, devices: 36000, mw: 65}
  - {name: east, devices: 26000, mw: 19.5}
  - {name: west, devices: 20000, mw: 15}
  - {name: coast, devices: 14000, mw: 10.5}
  - {name: valley, devices: 10000, mw: 7.5}
  - {name: uplands, devices: 6000, mw: 4.5}
  - {name: islands, devices: 2000, mw: 1.5}
fleet:
  drift: 0.15
  noise_hz: 0.005
  chatty: {share: 0.01, factor: 20}
  clock: {skew: 1m, drift_ppm: 100}
network: {rtt: 120ms, rtt_p99: 900ms, loss: 0.01, duplicate: 0.005}
frequency:
  points: [[0s, 50.0], [270s, 50.0], [272s, 49.6], [278s, 49.6], [278.4s, 50.0]]
amendments:
  - {at: 150s, mw: {south: 130}}
