# Some homes lie and some sensors fail, and between two dips some homes come back with an old disk.
name: liars
seed: 38
duration: 70s
contract: {product: droop, lease: 24s, sustain: 15m}
regions:
  - {name: north, devices: 2400, mw: 1.8}
  - {name: south, devices: 1200, mw: 0.9}
  - {name: islands, devices: 400, mw: 0.3}
network: {rtt: 120ms, rtt_p99: 900ms, loss: 0.01, duplicate: 0.005}
frequency:
  points: [[0s, 50.0], [5s, 50.0], [6s, 49.6], [9s, 49.6], [9.4s, 50.0], [25s, 50.0], [26s, 49.5], [29s, 49.5], [29.4s, 50.0]]
fleet:
  hostile: {share: 0.005}
  stuck: {share: 0.005}
faults:
  - {at: 18s, do: rollback_devices, share: 0.05, age: 16s, for: 2s}
