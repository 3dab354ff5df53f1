# A few homes send the largest reports that they can, as fast as they can.
name: greedy
duration: 25s
contract: {product: droop, lease: 12s}
regions:
  - {name: north, devices: 600, mw: 0.42}
fleet:
  hostile: {share: 0.005, strategy: fill_disks}
network: {rtt: 40ms, rtt_p99: 300ms, loss: 0.01, duplicate: 0.005}
