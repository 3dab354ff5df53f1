# The nodes that lead are cut off from the rest for longer than a lease, and then no majority is left.
name: lost-majority
duration: 75s
contract: {product: static, lease: 12s}
regions:
  - {name: north, devices: 300, mw: 0.21}
  - {name: south, devices: 300, mw: 0.18}
network: {rtt: 120ms, rtt_p99: 900ms, loss: 0.01, duplicate: 0.05}
frequency:
  points: [[0s, 50.0], [3s, 50.0], [4s, 49.6], [8s, 49.6], [8.4s, 50.0]]
faults:
  - {at: 2s, do: isolate, node: ["leader:north", "leader:south"], for: 16s}
  - {at: 25s, do: pause, node: [0, 1, 2], for: 10s}
  - {at: 34s, do: cut_region, region: south, for: 12s}
