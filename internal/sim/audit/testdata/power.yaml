# Played on volumes, so each kill is a loss of power. Two nodes are cut off for the second, so only those that lose power heard the storm.
name: power
duration: 80s
contract: {product: static, lease: 24s, sustain: 15m}
regions:
  - {name: north, devices: 1200, mw: 0.9}
  - {name: south, devices: 800, mw: 0.6}
network: {rtt: 120ms, rtt_p99: 900ms, loss: 0.01, duplicate: 0.005}
frequency:
  points: [[0s, 50.0], [1s, 50.0], [2s, 49.6], [4s, 49.6], [4.4s, 50.0], [12s, 50.0], [13s, 49.6], [15s, 49.6], [15.4s, 50.0],
    [27s, 50.0], [28s, 49.6], [30s, 49.6], [30.4s, 50.0]]
faults:
  - {at: 5.45s, do: kill, node: "leader:north", for: 1s}
  - {at: 12s, do: isolate, node: [3, 4], for: 5s}
  - {at: 16.5s, do: kill, node: [0, 1, 2], for: 1s}
  - {at: 31.5s, do: kill, node: all, for: 1s}
