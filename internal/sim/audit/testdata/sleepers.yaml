# The whole cluster sleeps through a dip and two leases, and wakes a node at a time, with one clock a day out.
name: sleepers
duration: 84s
contract: {product: droop, lease: 6s, sustain: 15m}
regions:
  - {name: north, devices: 2400, mw: 1.8}
  - {name: south, devices: 1200, mw: 0.9}
  - {name: islands, devices: 400, mw: 0.3}
fleet:
  chatty: {share: 0.01, factor: 20}
  clock: {skew: 1h, drift_ppm: 200}
network: {rtt: 120ms, rtt_p99: 900ms, loss: 0.03, duplicate: 0.05}
frequency:
  points: [[0s, 50.0], [5s, 50.0], [9s, 49.45], [11s, 49.45], [11.4s, 50.0], [17s, 50.0], [18s, 49.6], [21s, 49.6], [21.4s, 50.0]]
faults:
  - {at: 1s, do: clock, node: "leader:north", by: -25h, for: 25s}
  - {at: 2s, do: pause, node: all, for: 13s}
  - {at: 2s, do: pause, node: "leader:north", for: 20.5s}
  - {at: 2s, do: pause, node: "leader:south", for: 16s}
  - {at: 22.6s, do: isolate, node: [any, any], one_way: true, for: 7s}
  - {at: 19s, do: reboot_devices, share: 0.3, for: 500ms}
  - {at: 22.35s, do: reboot_devices, share: 0.3, region: north, for: 1s}
