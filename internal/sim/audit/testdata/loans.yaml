# On seven nodes, lenders and borrowers lose their leaders and disks while loans go out and are called back in a dip.
name: loans
duration: 100s
cluster: {nodes: 7}
contract: {product: droop, lease: 8s, sustain: 15m}
regions:
  - {name: north, devices: 2400, mw: 1.8}
  - {name: south, devices: 1200, mw: 0.9}
  - {name: islands, devices: 400, mw: 0.3}
fleet:
  chatty: {share: 0.01, factor: 20}
  clock: {skew: 1h, drift_ppm: 200}
network: {rtt: 120ms, rtt_p99: 900ms, loss: 0.03, duplicate: 0.05}
frequency:
  points: [[0s, 50.0], [25s, 50.0], [26s, 49.45], [29s, 49.45], [29.4s, 50.0], [35s, 50.0], [36s, 49.6], [38s, 49.6], [38.4s, 50.0]]
faults:
  - {at: 0s, do: cut_region, region: south, for: 24s}
  - {at: 9s, do: kill, node: "leader:south", for: 1s}
  - {at: 12s, do: pause, node: "leader:north", for: 10s}
  - {at: 14s, do: rollback, node: "leader:south", age: 10s, for: 500ms}
  - {at: 24.3s, do: isolate, node: "leader:north", for: 9s}
  - {at: 26s, do: cut_region, region: islands, for: 10s}
  - {at: 27s, do: reboot_devices, share: 0.5, region: north, for: 1s}
  - {at: 30.4s, do: wipe, node: "leader:south", for: 1s}
  - {at: 39.3s, do: kill, node: all, for: 1s}
