name: forgetful-8100086
seed: 8100086
duration: 2m5s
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
  points: [[0s, 50.0], [10.79s, 50.0], [11.79s, 49.79], [13.79s, 49.79], [14.19s, 50.0], [27.58s, 50.0], [28.58s, 49.79], [34.58s, 49.79], [34.98s, 50.0]]
faults:
  - {at: 2s, do: cut_region, region: south, for: 38.98s}
  - {at: 27.23s, do: reboot_devices, share: 0.5, for: 1s}
  - {at: 16.45s, do: reboot_devices, share: 0.5, for: 12s}
  - {at: 33.12s, do: reboot_devices, share: 0.5, for: 1s}
  - {at: 38.74s, do: reboot_devices, share: 0.5, for: 1s}
  - {at: 30.36s, do: reboot_devices, share: 0.5, for: 12s}
  - {at: 26.93s, do: rollback_devices, age: 3s, share: 0.2}
  - {at: 21.94s, do: clock, node: all, by: -12s, for: 6.43s}
