# The whole fleet's acknowledgements take a second to arrive, and are the last that is heard of the north.
name: slow-word
duration: 80s
contract: {product: static, lease: 24s}
regions:
  - {name: north, devices: 300, mw: 0.21}
  - {name: south, devices: 300, mw: 0.18}
network: {rtt: 2s}
frequency:
  points: [[0s, 50.0], [3s, 50.0], [4s, 49.6], [8s, 49.6], [8.4s, 50.0]]
faults:
  - {at: 12.7s, do: cut_region, region: north, for: 25s}
