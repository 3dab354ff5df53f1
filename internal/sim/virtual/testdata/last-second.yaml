# Over slow links, a dip comes just as a cut region's leases are running out.
name: last-second
duration: 60s
contract: {product: static, lease: 24s}
regions:
  - {name: north, devices: 300, mw: 0.21}
  - {name: south, devices: 300, mw: 0.18}
network: {rtt: 900ms}
frequency:
  points: [[0s, 50.0], [23s, 50.0], [24s, 49.6], [27s, 49.6], [27.4s, 50.0]]
faults:
  - {at: 2s, do: cut_region, region: north, for: 28s}
