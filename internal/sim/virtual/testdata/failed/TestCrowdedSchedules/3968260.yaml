name: whole-chaos-30068739332-crowded
seed: 30068739332
duration: 1m37s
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
  hostile: {share: 0.02}
  stuck: {share: 0.02}
  unsteady: {share: 0.3}
network: {rtt: 10ms, rtt_p99: 75ms, loss: 0.01, duplicate: 0.05}
frequency:
  points: [[0s, 50.0], [4.81s, 50.0], [6.19s, 49.6], [9.03s, 49.6], [9.43s, 50.0], [17.03s, 50.0], [18.26s, 49.6], [22.88s, 49.6], [23.28s, 50.0]]
faults:
  - {at: 10.14s, do: reboot_devices, share: 0.2, for: 2.43s}
  - {at: 11.02s, do: rollback_devices, age: 1.24s, share: 1.0, for: 610ms}
  - {at: 11.41s, do: rollback_devices, age: 42.74s, region: north, share: 0.2, for: 410ms}
  - {at: 14.71s, do: meter, hz: 49.7, for: 3.43s}
  - {at: 24.15s, do: reboot_devices, share: 1.0, for: 12.2s}
  - {at: 24.96s, do: reboot_devices, share: 1.0, for: 2.9s}
