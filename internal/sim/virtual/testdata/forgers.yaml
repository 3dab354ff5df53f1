# A few homes claim one watt that they were never granted, at a level where droop has no room.
name: forgers
duration: 40s
contract: {product: droop, lease: 12s}
regions:
  - {name: north, devices: 600, mw: 0.42}
fleet:
  hostile: {share: 0.005, strategy: invent_one_watt}
network: {rtt: 40ms, rtt_p99: 300ms, loss: 0.01, duplicate: 0.005}
