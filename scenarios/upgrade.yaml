# Each node in turn is upgraded, through a storm over home connections. The operator then
# commits to the next format, and a second storm comes while homes are changing over.
name: upgrade
seed: 47
duration: 100s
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
  points: [[0s, 50.0], [10s, 50.0], [12s, 49.6], [18s, 49.6], [18.4s, 50.0], [55s, 50.0], [57s, 49.6], [63s, 49.6], [63.4s, 50.0]]
faults:
  - {at: 3s, do: upgrade, node: 0, for: 1s}
  - {at: 11s, do: upgrade, node: 1, for: 1s}
  - {at: 19.6s, do: upgrade, node: 2, for: 1s}
  - {at: 28s, do: upgrade, node: 3, for: 1s}
  - {at: 36s, do: upgrade, node: 4, for: 1s}
