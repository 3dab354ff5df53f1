# Only three nodes hear a storm. Two of them then lose it, and the third is kept from the others.
name: amnesia
duration: 68s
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
  points: [[0s, 50.0], [3s, 50.0], [4s, 49.6], [6s, 49.6], [6.4s, 50.0], [14s, 50.0], [15s, 49.6], [18s, 49.6], [18.4s, 50.0]]
faults:
  - {at: 2s, do: isolate, node: [3, 4], for: 8s}
  - {at: 9.7s, do: wipe, node: 0, for: 200ms}
  - {at: 9.7s, do: rollback, node: 1, age: 9s, for: 200ms}
  - {at: 9.7s, do: pause, node: 2, for: 7s}
  - {at: 17.3s, do: rollback, node: 0, age: 2s, for: 200ms}
  - {at: 19.5s, do: wipe, node: 1, for: 100ms}
  - {at: 19.6s, do: kill, node: 2, for: 2s}
  - {at: 22.5s, do: wipe, node: [0, 1], for: 500ms}
  - {at: 23.2s, do: kill, node: all, for: 1s}
