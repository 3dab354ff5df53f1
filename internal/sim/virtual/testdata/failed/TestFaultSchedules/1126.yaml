name: brief-chaos-1126
seed: 1126
duration: 1m29s
cluster: {nodes: 5, zones: 3, zone_rtt: 2ms}
contract: {product: static, lease: 12s, sustain: 15m0s}
regions:
  - {name: north, devices: 200, mw: 0.14}
  - {name: south, devices: 120, mw: 0.07}
fleet:
  mix: {battery: 0.4, water_heater: 0.35, ev_charger: 0.25}
  drift: 0.15
  noise_hz: 0.005
  chatty: {share: 0.01, factor: 20}
  clock: {skew: 1m0s, drift_ppm: 100.0}
network: {rtt: 120ms, rtt_p99: 900ms, loss: 0.08, duplicate: 0.05}
frequency:
  points: [[0s, 50.0], [5.67s, 50.0], [6.7s, 49.6], [9.53s, 49.6], [9.93s, 50.0], [17.2s, 50.0], [18.85s, 49.45], [23.67s, 49.45], [24.07s, 50.0]]
faults:
  - {at: 1.35s, do: clock, node: all, by: 1m30s, for: 2.36s}
  - {at: 11.25s, do: rollback_devices, age: 2.94s, share: 0.02, for: 11.37s}
  - {at: 11.29s, do: meddle, for: 18.26s}
  - {at: 15.8s, do: clock, node: 3, by: 3s, for: 13.87s}
  - {at: 25.3s, do: rollback_devices, age: 2.71s, share: 1.0, for: 3.19s}
