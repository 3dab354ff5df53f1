# An operator sends extreme but well-formed requests, through a storm and a restart of every node, which replays them.
# More come once the live meter has left the event behind.
name: meddler
duration: 70s
contract: {product: droop, lease: 24s}
regions:
  - {name: north, devices: 200, mw: 0.14}
  - {name: south, devices: 120, mw: 0.07}
network: {rtt: 120ms, rtt_p99: 900ms, loss: 0.01, duplicate: 0.05}
frequency:
  points: [[0s, 50.0], [6s, 50.0], [7s, 49.6], [11s, 49.6], [11.4s, 50.0]]
faults:
  - {at: 0s, do: meddle, for: 25s}
  - {at: 20s, do: kill, node: all, for: 1s}
  - {at: 65s, do: meddle, for: 4s}
