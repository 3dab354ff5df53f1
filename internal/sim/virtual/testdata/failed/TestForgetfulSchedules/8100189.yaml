name: forgetful-8100189
seed: 8100189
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
  points: [[0s, 50.0], [14.96s, 50.0], [15.96s, 49.5], [16.96s, 49.5], [17.36s, 50.0], [27.41s, 50.0], [28.41s, 49.6], [29.41s, 49.6], [29.81s, 50.0], [43.14s, 50.0], [44.14s, 49.6], [45.14s, 49.6], [45.54s, 50.0]]
faults:
  - {at: 2s, do: cut_region, region: south, for: 49.54s}
  - {at: 12.83s, do: reboot_devices, share: 0.5, for: 1s}
  - {at: 45.39s, do: reboot_devices, share: 0.5, for: 12s}
  - {at: 9s, do: reboot_devices, share: 0.5, for: 200ms}
  - {at: 24.28s, do: reboot_devices, share: 0.5, for: 1s}
  - {at: 36.84s, do: reboot_devices, share: 0.5, for: 1s}
  - {at: 13.43s, do: clock, node: all, by: -30s, for: 17.62s}
  - {at: 36.96s, do: clock, node: all, by: 12s, for: 27.15s}
