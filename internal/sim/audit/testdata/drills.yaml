# One dip comes before the theft, one while the thief is at work, and one after the operator's last step.
name: drills
duration: 70s
contract: {product: static, lease: 12s, longest_lease: 1h, sustain: 15m}
regions:
  - {name: north, devices: 600, mw: 0.33}
  - {name: south, devices: 400, mw: 0.22}
network: {rtt: 120ms, rtt_p99: 900ms, loss: 0.01, duplicate: 0.005}
frequency:
  points: [[0s, 50.0], [1s, 50.0], [2s, 49.6], [4s, 49.6], [4.4s, 50.0], [20s, 50.0], [21s, 49.6], [23s, 49.6], [23.4s, 50.0],
    [56s, 50.0], [57s, 49.6], [59s, 49.6], [59.4s, 50.0]]
