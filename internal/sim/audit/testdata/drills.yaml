# One dip comes before the thefts, one during the first, and one after the last.
name: drills
duration: 100s
contract: {product: static, lease: 12s, sustain: 15m}
regions:
  - {name: north, devices: 1200, mw: 0.9}
  - {name: south, devices: 800, mw: 0.6}
network: {rtt: 120ms, rtt_p99: 900ms, loss: 0.01, duplicate: 0.005}
frequency:
  points: [[0s, 50.0], [1s, 50.0], [2s, 49.6], [4s, 49.6], [4.4s, 50.0], [20s, 50.0], [21s, 49.6], [23s, 49.6], [23.4s, 50.0],
    [80s, 50.0], [81s, 49.6], [83s, 49.6], [83.4s, 50.0]]
