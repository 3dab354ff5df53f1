# A region is cut off for longer than a lease. Only its own group covers for it, and a dip then scores the groups apart.
name: groups
seed: 63
duration: 90s
contract: {product: static, lease: 12s, sustain: 15m, cover_percent: 100}
regions:
  - {name: north, devices: 1600, mw: 1.2, group: SE2}
  - {name: south, devices: 1600, mw: 1.2, group: SE3}
  - {name: islands, devices: 400, mw: 0.3, group: SE3}
network: {rtt: 120ms, rtt_p99: 900ms, loss: 0.01, duplicate: 0.005}
frequency:
  points: [[0s, 50.0], [55s, 50.0], [56s, 49.45], [59s, 49.45], [59.4s, 50.0]]
faults:
  - {at: 2s, do: cut_region, region: islands, for: 35s}
