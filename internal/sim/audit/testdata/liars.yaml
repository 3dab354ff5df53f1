# On the field network one home in a hundred lies and as many sensors fail, while leaders fall and nodes and homes go back to old disks.
name: liars
duration: 90s
contract: {product: droop, lease: 24s, sustain: 15m}
regions:
  - {name: north, devices: 2400, mw: 1.8}
  - {name: south, devices: 1200, mw: 0.9}
  - {name: islands, devices: 400, mw: 0.3}
fleet:
  hostile: {share: 0.01}
  stuck: {share: 0.01}
  chatty: {share: 0.01, factor: 20}
  clock: {skew: 1h, drift_ppm: 200}
network: {rtt: 120ms, rtt_p99: 900ms, loss: 0.01, duplicate: 0.005, sticky: 0.8, burst: 2s, rebind: 30s}
frequency:
  points: [[0s, 50.0], [8s, 50.0], [9s, 49.6], [12s, 49.6], [12.4s, 50.0], [26s, 50.0], [27s, 49.45], [33s, 49.45], [33.4s, 50.0]]
faults:
  - {at: 13.4s, do: kill, node: "leader:north", for: 3s}
  - {at: 18s, do: rollback_devices, share: 0.1, age: 15s, for: 2s}
  - {at: 19s, do: rollback, node: "leader:south", age: 12s, for: 1s}
  - {at: 28s, do: pause, node: "leader:north", for: 8s}
  - {at: 34.4s, do: wipe, node: "leader:south", for: 1s}
  - {at: 35s, do: rollback_devices, share: 0.1, age: 20s, region: north, for: 1s}
  - {at: 44s, do: kill, node: all, for: 1s}
