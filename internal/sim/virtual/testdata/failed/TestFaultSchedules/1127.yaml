name: brief-chaos-1127
seed: 1127
duration: 1m12s
cluster: {nodes: 5}
contract: {product: static, lease: 24s, sustain: 15m0s}
regions:
  - {name: north, devices: 200, mw: 0.14}
  - {name: south, devices: 120, mw: 0.07}
fleet:
  mix: {battery: 0.4, water_heater: 0.35, ev_charger: 0.25}
  drift: 0.15
  noise_hz: 0.005
  chatty: {share: 0.01, factor: 20}
  clock: {skew: 1m0s, drift_ppm: 100.0}
  stuck: {share: 0.02}
network: {rtt: 120ms, rtt_p99: 900ms, loss: 0.01, duplicate: 0.05, sticky: 0.8, burst: 2s, rebind: 30s}
frequency:
  points: [[0s, 50.0], [4.35s, 50.0], [4.99s, 49.6], [9.56s, 49.6], [9.96s, 50.0]]
faults:
  - {at: 10.68s, do: rollback, node: 2, age: 8.73s, for: 80ms}
  - {at: 10.93s, do: reboot_devices, region: north, share: 0.02, for: 210ms}
  - {at: 11.28s, do: reboot_devices, share: 1.0, for: 120ms}
  - {at: 11.87s, do: rollback, node: 1, age: 5.92s, for: 1.17s}
