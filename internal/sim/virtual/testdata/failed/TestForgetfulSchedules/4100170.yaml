name: forgetful-4100170
seed: 4100170
duration: 2m6s
cluster: {nodes: 5}
contract: {product: static, lease: 12s, sustain: 15m0s, cover_percent: 25}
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
  points: [[0s, 50.0], [14.44s, 50.0], [15.44s, 49.6], [21.44s, 49.6], [21.84s, 50.0], [31.55s, 50.0], [32.55s, 49.72], [35.55s, 49.72], [35.95s, 50.0]]
faults:
  - {at: 2s, do: cut_region, region: south, for: 25.57s}
  - {at: 11.78s, do: reboot_devices, share: 0.5, for: 1s}
  - {at: 14.4s, do: reboot_devices, share: 0.5, for: 200ms}
  - {at: 20.79s, do: reboot_devices, share: 0.5, for: 12s}
  - {at: 32.59s, do: reboot_devices, share: 0.5, for: 1s}
  - {at: 13.71s, do: reboot_devices, share: 0.5, for: 1s}
  - {at: 38.82s, do: reboot_devices, share: 0.5, for: 1s}
  - {at: 39.69s, do: rollback_devices, age: 10s, share: 0.2}
