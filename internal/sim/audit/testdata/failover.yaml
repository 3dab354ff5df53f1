# Each region's leader is killed in calm, and one at the peak of a storm.
name: failover
duration: 60s
contract: {product: static, lease: 12s, sustain: 15m}
regions:
  - {name: north, devices: 2400, mw: 1.8}
  - {name: south, devices: 1200, mw: 0.9}
frequency:
  points: [[0s, 50.0], [3s, 50.0], [4s, 49.6], [8s, 49.6], [8.4s, 50.0]]
faults:
  - {at: 9.3s, do: kill, node: "leader:north", for: 5s}
  - {at: 25s, do: kill, node: "leader:south", for: 5s}
  - {at: 40s, do: kill, node: "leader:north", for: 5s}
