name: brief-chaos-4302267349
seed: 4302267349
duration: 2m22s
cluster: {nodes: 5, zones: 3, zone_rtt: 80ms}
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
  hostile: {share: 0.02}
network: {rtt: 120ms, rtt_p99: 900ms, loss: 0.01, duplicate: 0.05, sticky: 0.8, burst: 2s, rebind: 10m0s}
frequency:
  points: [[0s, 50.0], [59.12s, 50.0], [59.98s, 49.45], [1m4.85s, 49.45], [1m5.25s, 50.0], [1m8.8s, 50.0], [1m10.32s, 49.7], [1m12.65s, 49.7], [1m13.05s, 50.0]]
faults:
  - {at: 49.69s, do: cut_region, region: south, for: 31.73s}
  - {at: 55.16s, do: meddle, for: 24.76s}
  - {at: 1m3.31s, do: meddle, for: 4.66s}
  - {at: 1m5.37s, do: isolate, node: 4, one_way: true, for: 350ms}
  - {at: 1m7.15s, do: wipe, node: "leader:north", for: 5.04s}
  - {at: 1m7.25s, do: rollback, node: 0, age: 29.95s, for: 400ms}
  - {at: 1m11.34s, do: rollback, node: 0, age: 12.65s, for: 2.32s}
  - {at: 1m14.43s, do: isolate, node: [1, "leader:south", 0], for: 1.6s}
  - {at: 1m18.49s, do: isolate, node: ["leader:north", 3], for: 1.42s}
