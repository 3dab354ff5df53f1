# Between two dips, homes come back with a disk from before the first, and some with a blank one.
name: old-cards
duration: 105s
contract: {product: static, lease: 24s}
regions:
  - {name: north, devices: 300, mw: 0.21}
  - {name: south, devices: 300, mw: 0.18}
network: {rtt: 120ms, rtt_p99: 900ms, loss: 0.01, duplicate: 0.05}
frequency:
  points: [[0s, 50.0], [6s, 50.0], [7s, 49.6], [11s, 49.6], [11.4s, 50.0],
    [40s, 50.0], [41s, 49.5], [45s, 49.5], [45.4s, 50.0]]
faults:
  - {at: 25s, do: rollback_devices, share: 0.3, age: 22s, for: 2s}
  - {at: 30s, do: rollback_devices, share: 0.1, age: 1h}
