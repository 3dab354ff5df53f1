# Shares are traded while leaders fall, a region is cut off and a dip comes.
name: trading
duration: 105s
contract: {product: static, lease: 12s, sustain: 15m}
regions:
  - {name: north, devices: 1600, mw: 1.2}
  - {name: south, devices: 1600, mw: 0.8}
network: {rtt: 120ms, rtt_p99: 900ms, loss: 0.03, duplicate: 0.05}
frequency:
  points: [[0s, 50.0], [30s, 50.0], [31s, 49.6], [34s, 49.6], [34.4s, 50.0]]
faults:
  - {at: 0.5s, do: kill, node: "leader:north", for: 2s}
  - {at: 5s, do: isolate, node: "leader:south", for: 14s}
  - {at: 8s, do: cut_region, region: north, for: 8s}
  - {at: 20s, do: pause, node: "leader:north", for: 14s}
  - {at: 24s, do: rollback, node: any, age: 20s, for: 1s}
  - {at: 35.4s, do: wipe, node: "leader:south", for: 1s}
  - {at: 40s, do: kill, node: all, for: 1s}
