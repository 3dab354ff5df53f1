# A small storm on uneven machines. One is throttled before the dip, and the fastest is killed at the peak.
name: uneven
seed: 30
duration: 30s
cluster: {nodes: 5, packets_per_s: [3000, 9000, 6000, 0]}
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
  points: [[0s, 50.0], [2s, 50.0], [3s, 49.6], [6s, 49.6], [6.4s, 50.0]]
faults:
  - {at: 1s, do: throttle, node: 2, packets_per_s: 2000, for: 15s}
  - {at: 7.4s, do: kill, node: 3, for: 5s}
