# One dip comes before the backup, and one just after the restore.
name: restore
duration: 85s
contract: {product: static, lease: 12s, sustain: 15m}
regions:
  - {name: north, devices: 1200, mw: 0.9}
  - {name: south, devices: 800, mw: 0.6}
network: {rtt: 120ms, rtt_p99: 900ms, loss: 0.01, duplicate: 0.005}
frequency:
  points: [[0s, 50.0], [1s, 50.0], [2s, 49.6], [4s, 49.6], [4.4s, 50.0], [34s, 50.0], [35s, 49.6], [37s, 49.6], [37.4s, 50.0]]
faults:
  - {at: 14.5s, do: kill, node: "leader:north", for: 5s}
