# Leader after leader falls through three storms, each before the last has come back.
name: regicide
duration: 70s
contract: {product: static, lease: 8s, sustain: 15m}
regions:
  - {name: north, devices: 2400, mw: 1.8}
  - {name: south, devices: 1200, mw: 0.9}
  - {name: islands, devices: 400, mw: 0.3}
fleet:
  chatty: {share: 0.01, factor: 20}
  clock: {skew: 1h, drift_ppm: 200}
network: {rtt: 120ms, rtt_p99: 900ms, loss: 0.03, duplicate: 0.05}
frequency:
  points: [[0s, 50.0], [2s, 50.0], [3s, 49.6], [5s, 49.6], [5.4s, 50.0], [7.5s, 50.0], [8s, 49.45], [10s, 49.45], [10.4s, 50.0],
    [17s, 50.0], [18s, 49.7], [20s, 49.7], [20.4s, 50.0]]
faults:
  - {at: 6.3s, do: kill, node: "leader:north", for: 2s}
  - {at: 7.5s, do: pause, node: "leader:north", for: 10s}
  - {at: 9s, do: isolate, node: "leader:north", one_way: true, for: 3s}
  - {at: 11.3s, do: kill, node: "leader:north", for: 300ms}
  - {at: 12.5s, do: kill, node: "leader:north", for: 300ms}
  - {at: 14s, do: isolate, node: "leader:south", for: 9s}
  - {at: 16s, do: kill, node: "leader:islands", for: 100ms}
  - {at: 21.3s, do: pause, node: ["leader:north", "leader:south"], for: 1500ms}
  - {at: 23.5s, do: kill, node: "leader:north", for: 1s}
  - {at: 25s, do: kill, node: "leader:north", for: 1s}
