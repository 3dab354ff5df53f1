# Four nodes of nine are cut off for three leases. They have the majorities of the fleet group and of two shards,
# and still hear those shards' homes. The second cut has a dip just before the shards' leases lapse.
name: cut-site
duration: 185s
cluster: {nodes: 9, zones: 3}
contract: {product: static, lease: 12s, cover_percent: 100}
regions:
  - {name: north, devices: 150, mw: 0.075}
  - {name: south, devices: 150, mw: 0.075}
  - {name: east, devices: 150, mw: 0.075}
  - {name: west, devices: 150, mw: 0.075}
  - {name: coast, devices: 150, mw: 0.075}
  - {name: hills, devices: 150, mw: 0.075}
frequency:
  points: [[0s, 50.0], [108s, 50.0], [109s, 49.6], [120s, 49.6], [120.4s, 50.0]]
faults:
  - {at: 40s, do: isolate, node: [0, 3, 4, 6], for: 36s}
  - {at: 100s, do: isolate, node: [0, 3, 4, 6], for: 36s}
