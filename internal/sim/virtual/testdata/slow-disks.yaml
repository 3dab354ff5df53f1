# Every sync takes a second, so a reading of capacity waits while a cut region's leases run out.
name: slow-disks
duration: 90s
contract: {product: static, lease: 30s}
regions:
  - {name: north, devices: 300, mw: 0.21}
  - {name: south, devices: 300, mw: 0.18}
faults:
  - {at: 10s, do: cut_region, region: north, for: 35s}
