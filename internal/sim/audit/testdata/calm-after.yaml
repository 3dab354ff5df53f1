# One dip, and a long calm.
name: calm-after
duration: 70s
contract: {product: static, lease: 12s, sustain: 15m}
regions:
  - {name: north, devices: 1200, mw: 0.9}
  - {name: south, devices: 800, mw: 0.6}
frequency:
  points: [[0s, 50.0], [1s, 50.0], [2s, 49.6], [4s, 49.6], [4.4s, 50.0]]
