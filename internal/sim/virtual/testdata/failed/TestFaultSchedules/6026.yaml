name: brief-chaos-6026
seed: 6026
duration: 1m11s
cluster: {nodes: 5}
contract: {product: droop, lease: 2m0s, sustain: 15m0s, cover_percent: 25}
regions:
  - {name: north, devices: 200, mw: 0.14}
  - {name: south, devices: 120, mw: 0.07}
fleet:
  mix: {battery: 0.4, water_heater: 0.35, ev_charger: 0.25}
  drift: 0.15
  noise_hz: 0.005
  chatty: {share: 0.01, factor: 20}
  clock: {skew: 1m0s, drift_ppm: 100.0}
  hostile: {share: 0.02}
network: {rtt: 40ms, rtt_p99: 300ms, loss: 0.03, duplicate: 0.005}
frequency:
  points: [[0s, 50.0], [4.11s, 50.0], [5.24s, 49.45], [8.24s, 49.45], [8.64s, 50.0]]
faults:
  - {at: 9.8s, do: rollback_devices, age: 1.39s, region: north, share: 0.2, for: 440ms}
  - {at: 10.32s, do: rollback, node: [1, 4], age: 8.72s, for: 610ms}
