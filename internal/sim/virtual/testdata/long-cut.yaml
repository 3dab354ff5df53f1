# A region is cut off. It answers one dip on plans whose leases end in mid-response, and a second on its fallback.
name: long-cut
duration: 150s
contract: {product: static, lease: 12s}
regions:
  - {name: north, devices: 300, mw: 0.21}
  - {name: south, devices: 300, mw: 0.18}
network: {rtt: 120ms, rtt_p99: 900ms, loss: 0.01, duplicate: 0.05}
frequency:
  points: [[0s, 50.0], [3s, 50.0], [4s, 49.6], [25s, 49.6], [25.4s, 50.0], [95s, 50.0], [96s, 49.45], [100s, 49.45], [100.4s, 50.0]]
faults:
  - {at: 2s, do: cut_region, region: north, for: 103s}
