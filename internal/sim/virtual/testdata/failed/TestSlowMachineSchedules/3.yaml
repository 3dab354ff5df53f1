name: brief-dead-machine-3
seed: 3
duration: 1m40s
cluster: {nodes: 6, packets_per_s: [1000, 1000, 1000, 1000, 1000, 1000]}
contract: {product: static, lease: 2m0s, sustain: 15m0s, cover_percent: 25}
regions:
  - {name: r0, devices: 300, mw: 0.18}
  - {name: r1, devices: 300, mw: 0.18}
  - {name: r2, devices: 300, mw: 0.18}
  - {name: r3, devices: 300, mw: 0.18}
  - {name: r4, devices: 300, mw: 0.18}
  - {name: r5, devices: 300, mw: 0.18}
fleet:
  mix: {battery: 0.4, water_heater: 0.35, ev_charger: 0.25}
  drift: 0.15
  noise_hz: 0.005
  chatty: {share: 0.0, factor: 1}
  clock: {skew: 0s, drift_ppm: 0.0}
network: {rtt: 120ms, rtt_p99: 900ms, loss: 0.01, duplicate: 0.0}
frequency:
  points: [[0s, 50.0], [10s, 50.0], [11s, 49.6], [14s, 49.6], [14.4s, 50.0], [30s, 50.0], [31s, 49.6], [34s, 49.6], [34.4s, 50.0]]
faults:
  - {at: 15.305s, do: kill, node: 3, for: 29.695s}
