# After the storm, three disks are lost one at a time, and each is filled from a snapshot.
name: three-wipes
duration: 60s
contract: {product: static, lease: 24s}
regions:
  - {name: north, devices: 300, mw: 0.21}
  - {name: south, devices: 300, mw: 0.18}
network: {rtt: 120ms, rtt_p99: 900ms, loss: 0.01, duplicate: 0.05}
frequency:
  points: [[0s, 50.0], [3s, 50.0], [4s, 49.6], [8s, 49.6], [8.4s, 50.0]]
faults:
  - {at: 25s, do: wipe, node: 0, for: 1s}
  - {at: 35s, do: wipe, node: 1, for: 1s}
  - {at: 45s, do: wipe, node: 2, for: 1s}
