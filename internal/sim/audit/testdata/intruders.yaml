# A dip, and later a node's place stands empty for a while.
name: intruders
duration: 60s
contract: {product: static, lease: 12s, sustain: 15m}
regions:
  - {name: north, devices: 1200, mw: 0.9}
  - {name: south, devices: 800, mw: 0.6}
network: {rtt: 40ms, rtt_p99: 300ms, loss: 0.01, duplicate: 0.005}
frequency:
  points: [[0s, 50.0], [5s, 50.0], [6s, 49.6], [8s, 49.6], [8.4s, 50.0]]
faults:
  - {at: 24s, do: kill, node: 4, for: 10s}
