# A long dip among restless homes, whose owners' limits come into force in mid-response.
name: owners
duration: 150s
contract: {product: static, lease: 120s}
regions:
  - {name: north, devices: 300, mw: 0.21}
  - {name: south, devices: 300, mw: 0.18}
fleet: {drift: 0.9}
frequency:
  points: [[0s, 50.0], [3s, 50.0], [4s, 49.6], [120s, 49.6], [120.4s, 50.0]]
