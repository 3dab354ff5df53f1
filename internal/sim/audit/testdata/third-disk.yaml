# Two nodes are away through a dip, so nothing is saved without each of the other three.
name: third-disk
duration: 60s
contract: {product: static, lease: 60s, sustain: 15m}
regions:
  - {name: north, devices: 1200, mw: 0.9}
  - {name: south, devices: 800, mw: 0.6}
frequency:
  points: [[0s, 50.0], [9s, 50.0], [10s, 49.6], [12s, 49.6], [12.4s, 50.0]]
faults:
  - {at: 1s, do: kill, node: [3, 4], for: 30s}
