# The north splits, the hill is added, and homes move, while leaders die and the frequency dips.
name: growing
duration: 150s
cluster: {shard_size: 300}
contract: {lease: 24s}
regions:
  - {name: north, devices: 300, mw: 0.18}
  - {name: south, devices: 150, mw: 0.08}
  - {name: hill}
network: {rtt: 40ms, rtt_p99: 300ms, loss: 0.01}
frequency:
  points: [[0s, 50], [4s, 50], [5s, 49.6], [8s, 49.6], [8.4s, 50], [90s, 50], [91s, 49.6], [94s, 49.6], [94.4s, 50]]
growth:
  - {at: 1s, move: {from: north, to: south, devices: 30}}
  - {at: 22s, enroll: {north: 10, hill: 60}}
  - {at: 30s, enroll: {north: 200}, nodes: 1}
  - {at: 70s, move: {from: south, to: hill, devices: 50}}
  - {at: 89s, move: {from: north, to: south, devices: 40}}
amendments:
  - {at: 40s, mw: {hill: 0.03}}
faults:
  - {at: 2s, do: kill, node: "leader:north", for: 3s}
  - {at: 23s, do: kill, node: 0, for: 2s}
  - {at: 72s, do: kill, node: "leader:south", for: 3s}
  - {at: 95.5s, do: kill, node: "leader:north", for: 3s}
