# An upgrade rolls through two storms as leaders fall. After the commit, a third storm meets two lost disks and a restart of every node.
name: upgrade
duration: 85s
contract: {product: static, lease: 12s, sustain: 15m}
regions:
  - {name: north, devices: 2400, mw: 1.8}
  - {name: south, devices: 1200, mw: 0.9}
  - {name: islands, devices: 400, mw: 0.3}
fleet:
  chatty: {share: 0.01, factor: 20}
  clock: {skew: 1h, drift_ppm: 200}
network: {rtt: 120ms, rtt_p99: 900ms, loss: 0.03, duplicate: 0.05}
frequency:
  points: [[0s, 50.0], [2s, 50.0], [3s, 49.6], [5s, 49.6], [5.4s, 50.0], [14s, 50.0], [15s, 49.6], [17s, 49.6], [17.4s, 50.0],
    [26s, 50.0], [27s, 49.6], [29s, 49.6], [29.4s, 50.0]]
faults:
  - {at: 0.5s, do: upgrade, node: 0, for: 500ms}
  - {at: 3s, do: upgrade, node: 1, for: 500ms}
  - {at: 6.3s, do: kill, node: "leader:north", for: 1s}
  - {at: 8s, do: upgrade, node: 2, for: 500ms}
  - {at: 10s, do: wipe, node: 3, for: 200ms}
  - {at: 12s, do: pause, node: "leader:south", for: 2s}
  - {at: 15s, do: upgrade, node: 3, for: 500ms}
  - {at: 18.3s, do: upgrade, node: 4, for: 500ms}
  - {at: 19.2s, do: kill, node: "leader:north", for: 300ms}
  - {at: 30.6s, do: wipe, node: 0, for: 200ms}
  - {at: 30.6s, do: rollback, node: 1, age: 14s, for: 200ms}
  - {at: 38s, do: kill, node: all, for: 1s}
