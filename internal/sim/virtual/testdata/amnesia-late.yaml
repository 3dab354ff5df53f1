# As amnesia, but the one good disk answers the census, and is gone before it can be elected.
name: amnesia-late
duration: 60s
contract: {product: static, lease: 24s}
regions:
  - {name: north, devices: 300, mw: 0.21}
  - {name: south, devices: 300, mw: 0.18}
network: {rtt: 120ms, rtt_p99: 900ms, loss: 0.01, duplicate: 0.05}
frequency:
  points: [[0s, 50.0], [3s, 50.0], [4s, 49.6], [8s, 49.6], [8.4s, 50.0]]
faults:
  - {at: 1s, do: isolate, node: [3, 4], for: 15s}
  - {at: 15s, do: wipe, node: [1, 2], for: 1s}
  - {at: 15s, do: kill, node: 0, for: 1s}
  - {at: 17.16s, do: kill, node: 0, for: 13s}
