# Each node in turn is upgraded through a small storm, and a second storm follows the commit.
name: upgrade
seed: 48
duration: 45s
contract: {product: static, lease: 120s, sustain: 15m}
regions:
  - {name: north, devices: 2400, mw: 1.8}
  - {name: south, devices: 1200, mw: 0.9}
  - {name: islands, devices: 400, mw: 0.3}
fleet:
  chatty: {share: 0.01, factor: 20}
  clock: {skew: 1m, drift_ppm: 100}
network: {rtt: 120ms, rtt_p99: 900ms, loss: 0.01, duplicate: 0.005}
frequency:
  points: [[0s, 50.0], [2s, 50.0], [3s, 49.6], [6s, 49.6], [6.4s, 50.0], [20s, 50.0], [21s, 49.6], [24s, 49.6], [24.4s, 50.0]]
faults:
  - {at: 0.5s, do: upgrade, node: 0, for: 0.5s}
  - {at: 4s, do: upgrade, node: 1, for: 0.5s}
  - {at: 7.5s, do: upgrade, node: 2, for: 0.5s}
  - {at: 11s, do: upgrade, node: 3, for: 0.5s}
  - {at: 14.5s, do: upgrade, node: 4, for: 0.5s}
