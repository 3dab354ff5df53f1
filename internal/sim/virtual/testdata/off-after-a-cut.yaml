# A cut heals just after the release, with load still off under plans that have expired.
name: off-after-a-cut
duration: 80s
contract: {product: static, lease: 12s}
regions:
  - {name: north, devices: 300, mw: 0.21}
  - {name: south, devices: 300, mw: 0.18}
network: {rtt: 120ms, rtt_p99: 900ms, loss: 0.01, duplicate: 0.05}
frequency:
  points: [[0s, 50.0], [3s, 50.0], [4s, 49.6], [24s, 49.6], [24.4s, 50.0]]
faults:
  - {at: 2s, do: cut_region, region: north, for: 24s}
