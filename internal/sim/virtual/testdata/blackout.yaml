# All five nodes lose power at the peak of the storm, and for longer than a lease once they have cut their logs.
name: blackout
duration: 80s
contract: {product: static, lease: 24s}
regions:
  - {name: north, devices: 300, mw: 0.21}
  - {name: south, devices: 300, mw: 0.18}
network: {rtt: 120ms, rtt_p99: 900ms, loss: 0.01, duplicate: 0.05}
frequency:
  points: [[0s, 50.0], [3s, 50.0], [4s, 49.6], [8s, 49.6], [8.4s, 50.0]]
faults:
  - {at: 9.6s, do: kill, node: all, for: 2s}
  - {at: 30s, do: kill, node: all, for: 26s}
