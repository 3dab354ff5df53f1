# A borrower is cut off in a dip. It is back just after the release, with load still off under plans that have expired, and its lender is waiting.
name: off-after-a-cut
duration: 110s
contract: {product: static, lease: 12s, cover_percent: 100}
regions:
  - {name: north, devices: 300, mw: 0.21}
  - {name: south, devices: 300, mw: 0.18}
network: {rtt: 120ms, rtt_p99: 900ms, loss: 0.01, duplicate: 0.05}
frequency:
  points: [[0s, 50.0], [20s, 50.0], [21s, 49.6], [44s, 49.6], [44.4s, 50.0]]
faults:
  - {at: 0s, do: cut_region, region: north, for: 35s}
  - {at: 20s, do: cut_region, region: south, for: 27s}
