# A glitch one sample long, then two more dips while load is still coming back, the last ten minutes long.
name: aftershocks
seed: 26
duration: 12m
cluster: {nodes: 5}
contract: {product: static, lease: 120s, sustain: 15m}
regions:
  - {name: north, devices: 72000, mw: 54}
  - {name: central, devices: 54000, mw: 40.5}
  - {name: south, devices: 36000, mw: 27}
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
  points: [[0s, 50.0], [5s, 50.0], [5s, 49.0], [5.05s, 49.0], [5.05s, 50.0],
    [20s, 50.0], [22s, 49.6], [28s, 49.6], [28.4s, 50.0],
    [42s, 50.0], [44s, 49.6], [48s, 49.6], [48.4s, 50.0],
    [60s, 50.0], [62s, 49.6], [660s, 49.6], [660.4s, 50.0]]
