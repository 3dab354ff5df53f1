# Every disk stalls just as a cut region's leases run out, so what the leader has applied is many seconds old.
name: stalled-disks
duration: 100s
contract: {product: static, lease: 30s}
regions:
  - {name: north, devices: 300, mw: 0.21}
  - {name: south, devices: 300, mw: 0.18}
faults:
  - {at: 10s, do: cut_region, region: north, for: 35s}
