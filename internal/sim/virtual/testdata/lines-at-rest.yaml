# Frequency rests for 70 s where FCR-D asks for nothing, though under its release, and then dips again. By then the north's
# leases have ended. Later it rests in the middle of droop's staircase.
name: lines-at-rest
duration: 230s
contract: {product: nordic-fcr-d-up, lease: 24s}
regions:
  - {name: north, devices: 150, mw: 0.02}
  - {name: south, devices: 150, mw: 0.02}
  - {name: east, devices: 300, mw: 0.1, product: droop}
  - {name: west, devices: 300, mw: 0.05, product: nordic-fcr-d-up-static}
frequency:
  points: [[0s, 50], [2s, 50], [2.5s, 49.85], [5s, 49.85], [5.5s, 49.93], [75s, 49.93], [75.5s, 49.55], [80s, 49.55], [81s, 49.75],
    [115s, 49.75], [116s, 49.55], [120s, 49.55], [121s, 50]]
faults:
  - {at: 10s, do: cut_region, region: north, for: 75s}
