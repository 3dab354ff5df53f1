name: brief-harsh-4299077313
seed: 4299077313
duration: 2m31.94s
cluster: {nodes: 5}
contract: {product: static, lease: 12s, sustain: 15m0s, cover_percent: 25}
regions:
  - {name: north, devices: 200, mw: 0.14}
  - {name: south, devices: 120, mw: 0.07}
fleet:
  mix: {battery: 0.4, water_heater: 0.35, ev_charger: 0.25}
  drift: 0.15
  noise_hz: 0.005
  chatty: {share: 0.01, factor: 20}
  clock: {skew: 1m0s, drift_ppm: 100.0}
  stuck: {share: 0.005}
  unsteady: {share: 0.3}
network: {rtt: 120ms, rtt_p99: 900ms, loss: 0.08, duplicate: 0.005}
frequency:
  points: [[0s, 50.0], [1m4.66s, 50.0], [1m5.72s, 49.45], [1m10.59s, 49.45], [1m10.99s, 50.0], [1m22.36s, 50.0], [1m23.09s, 49.45], [1m26.48s, 49.45], [1m26.88s, 50.0]]
faults:
  - {at: 30s, do: cut_region, region: south, for: 33.381s}
  - {at: 1m1.1s, do: meddle, for: 22.5s}
  - {at: 1m9.46s, do: rollback_devices, age: 41.68s, share: 1.0, for: 3.11s}
  - {at: 1m12.12s, do: meddle, for: 3.89s}
  - {at: 1m13.73s, do: clock, node: all, by: 12s, for: 15.12s}
  - {at: 1m26.82s, do: kill, node: 4, for: 500ms}
  - {at: 1m28.79s, do: isolate, node: "leader:south", one_way: true, for: 290ms}
  - {at: 1m28.85s, do: starve, node: 4, share: 0.5, for: 3.09s}
  - {at: 1m28.87s, do: cut_region, region: north, lose: replies, for: 1.77s}
