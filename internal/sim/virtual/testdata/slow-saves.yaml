# A storm on disks that take 100 ms a sync (see TestIncidents), so that "saved" could outrun them.
name: slow-saves
duration: 65s
contract: {product: static, lease: 24s}
regions:
  - {name: north, devices: 200, mw: 0.14}
frequency:
  points: [[0s, 50.0], [3s, 50.0], [4s, 49.6], [7s, 49.6], [7.4s, 50.0]]
