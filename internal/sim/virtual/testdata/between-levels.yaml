# The south's FCR-D keeps every home activated for two minutes, in which frequency rests above the other products' releases
# and then dips again. By then the north's leases have ended, and the west's timed responses are over.
name: between-levels
duration: 260s
contract: {product: static, lease: 24s}
regions:
  - {name: north, devices: 200, mw: 0.1}
  - {name: east, devices: 300, mw: 0.1, product: droop}
  - {name: west, devices: 200, mw: 0.1, product: nordic-ffr}
  - {name: south, devices: 150, mw: 0.02, product: nordic-fcr-d-up}
  - {name: hill, devices: 300, mw: 0.1}
frequency:
  points: [[0s, 50], [2s, 50], [2.5s, 49.6], [5s, 49.6], [5.5s, 49.93], [125s, 49.93], [125.5s, 49.6], [129s, 49.6], [129.5s, 49.88],
    [145s, 49.88], [145.5s, 49.65], [149s, 49.65], [149.5s, 50]]
faults:
  - {at: 10s, do: cut_region, region: north, for: 122s}
