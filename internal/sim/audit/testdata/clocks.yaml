# Three like dips, each with other clocks wrong: the meter's, every node's, and three nodes'. Homes that are cut off
# hold their reports through it all, and some lose power or go back to an old disk.
name: clocks
duration: 110s
contract: {product: static, lease: 24s, sustain: 15m}
regions:
  - {name: north, devices: 2400, mw: 1.8}
  - {name: south, devices: 1200, mw: 0.9}
  - {name: islands, devices: 400, mw: 0.3}
fleet:
  clock: {skew: 1h, drift_ppm: 200}
network: {rtt: 120ms, rtt_p99: 900ms, loss: 0.01, duplicate: 0.005, sticky: 0.8, burst: 2s, rebind: 30s}
frequency:
  points: [[0s, 50.0], [4s, 50.0], [5s, 49.6], [8s, 49.6], [8.4s, 50.0], [19s, 50.0], [20s, 49.6], [23s, 49.6], [23.4s, 50.0],
    [34s, 50.0], [35s, 49.6], [38s, 49.6], [38.4s, 50.0]]
faults:
  - {at: 1s, do: cut_region, region: islands, for: 42s}
  - {at: 2s, do: meter, by: 15s, for: 9s}
  - {at: 7s, do: reboot_devices, share: 0.2, for: 3s}
  - {at: 16s, do: clock, node: all, by: -15s, for: 13s}
  - {at: 24.4s, do: kill, node: "leader:north", for: 2s}
  - {at: 27s, do: reboot_devices, share: 0.5, region: islands, for: 1s}
  - {at: 32s, do: clock, node: [0, 1, 2], by: 25h, for: 12s}
  - {at: 39.4s, do: rollback, node: "leader:south", age: 20s, for: 1s}
  - {at: 41s, do: rollback_devices, share: 0.1, age: 25s, for: 1s}
