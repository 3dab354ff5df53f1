name: forgetful-9100251
seed: 9100251
duration: 2m21s
cluster: {nodes: 5}
contract: {product: droop, lease: 12s, sustain: 15m0s, cover_percent: 25}
regions:
  - {name: north, devices: 80, mw: 0.05}
  - {name: south, devices: 160, mw: 0.09}
fleet:
  mix: {battery: 0.4, water_heater: 0.35, ev_charger: 0.25}
  drift: 0.15
  noise_hz: 0.005
  chatty: {share: 0.0, factor: 1}
  clock: {skew: 0s, drift_ppm: 0.0}
  stuck: {share: 0.05}
network: {rtt: 120ms, rtt_p99: 900ms, loss: 0.01, duplicate: 0.0}
frequency:
  points: [[0s, 50.0], [14.03s, 50.0], [15.03s, 49.72], [21.03s, 49.72], [21.43s, 50.0], [30.74s, 50.0], [31.74s, 49.79], [34.74s, 49.79], [35.14s, 50.0], [48.74s, 50.0], [49.74s, 49.72], [50.74s, 49.72], [51.14s, 50.0]]
faults:
  - {at: 2s, do: cut_region, region: south, for: 55.14s}
  - {at: 24.69s, do: reboot_devices, share: 0.5, for: 200ms}
  - {at: 31.29s, do: reboot_devices, share: 0.5, for: 200ms}
  - {at: 9.77s, do: reboot_devices, share: 0.5, for: 1s}
  - {at: 47.29s, do: reboot_devices, share: 0.5, for: 1s}
  - {at: 37.65s, do: reboot_devices, share: 0.5, for: 1s}
  - {at: 37.68s, do: rollback_devices, age: 18s, share: 0.2}
