# Under droop, a cut region's leases end between 49.8 Hz and the steps of its staircase.
name: slow-fall
duration: 80s
contract: {product: droop, lease: 12s}
regions:
  - {name: north, devices: 300, mw: 0.21}
  - {name: south, devices: 300, mw: 0.18}
frequency:
  points: [[0s, 50.0], [3s, 50.0], [4s, 49.75], [16s, 49.75], [18s, 49.45], [22s, 49.45], [22.4s, 50.0]]
faults:
  - {at: 2s, do: cut_region, region: north, for: 25s}
