name: forgetful-77
seed: 77
duration: 2m16s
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
  points: [[0s, 50.0], [16.98s, 50.0], [17.98s, 49.6], [20.98s, 49.6], [21.38s, 50.0], [30.57s, 50.0], [31.57s, 49.6], [33.57s, 49.6], [33.97s, 50.0], [43.72s, 50.0], [44.72s, 49.79], [45.72s, 49.79], [46.12s, 50.0]]
faults:
  - {at: 2s, do: cut_region, region: south, for: 31.67s}
  - {at: 33.15s, do: reboot_devices, share: 0.5, for: 200ms}
  - {at: 46.72s, do: reboot_devices, share: 0.5, for: 12s}
  - {at: 50.89s, do: reboot_devices, share: 0.5, for: 200ms}
  - {at: 43.64s, do: reboot_devices, share: 0.5, for: 200ms}
  - {at: 6.85s, do: reboot_devices, share: 0.5, for: 12s}
  - {at: 8.96s, do: reboot_devices, share: 0.5, for: 1s}
  - {at: 36.9s, do: reboot_devices, share: 0.5, for: 1s}
  - {at: 32.79s, do: rollback_devices, age: 18s, share: 0.2}
