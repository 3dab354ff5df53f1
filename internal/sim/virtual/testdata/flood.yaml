# More than two leases, and a dip.
name: flood
duration: 32s
contract: {product: static, lease: 12s}
regions:
  - {name: north, devices: 300, mw: 0.21}
frequency:
  points: [[0s, 50.0], [18s, 50.0], [19s, 49.6], [22s, 49.6], [22.4s, 50.0]]
