name: site-6200003
seed: 6200003
duration: 3m0s
cluster: {nodes: 9, zones: 3}
contract: {product: static, lease: 12s, sustain: 15m0s, cover_percent: 100}
regions:
  - {name: north, devices: 90, mw: 0.05}
  - {name: south, devices: 90, mw: 0.05}
  - {name: east, devices: 90, mw: 0.05}
  - {name: west, devices: 90, mw: 0.05}
fleet:
  mix: {battery: 0.4, water_heater: 0.35, ev_charger: 0.25}
  drift: 0.15
  noise_hz: 0.005
  chatty: {share: 0.0, factor: 1}
  clock: {skew: 0s, drift_ppm: 0.0}
network: {rtt: 0s, rtt_p99: 0s, loss: 0.0, duplicate: 0.0}
frequency:
  points: [[0s, 50.0], [1m47s, 50.0], [1m47.5s, 49.6], [1m53s, 49.6], [1m53.5s, 50.0]]
faults:
  - {at: 44.357s, do: isolate, node: [6, 0, 5, 3], for: 30s}
  - {at: 1m22.7s, do: pause, node: [3, 5, 6, 2], for: 30s}
