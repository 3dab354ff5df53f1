name: forgetful-179
seed: 179
duration: 2m34s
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
network: {rtt: 120ms, rtt_p99: 900ms, loss: 0.01, duplicate: 0.0}
frequency:
  points: [[0s, 50.0], [15.35s, 50.0], [16.35s, 49.6], [18.35s, 49.6], [18.75s, 50.0], [30.63s, 50.0], [31.63s, 49.5], [32.63s, 49.5], [33.03s, 50.0], [41.75s, 50.0], [42.75s, 49.79], [45.75s, 49.79], [46.15s, 50.0], [56.68s, 50.0], [57.68s, 49.5], [1m3.68s, 49.5], [1m4.08s, 50.0]]
faults:
  - {at: 2s, do: cut_region, region: south, for: 1m8.08s}
  - {at: 50.38s, do: reboot_devices, share: 0.5, for: 1s}
  - {at: 16.43s, do: reboot_devices, share: 0.5, for: 200ms}
  - {at: 6.53s, do: reboot_devices, share: 0.5, for: 1s}
  - {at: 16.46s, do: reboot_devices, share: 0.5, for: 1s}
  - {at: 54.38s, do: reboot_devices, share: 0.5, for: 1s}
  - {at: 42.68s, do: reboot_devices, share: 0.5, for: 1s}
  - {at: 1m6.79s, do: reboot_devices, share: 0.5, for: 200ms}
  - {at: 1m8.94s, do: rollback_devices, age: 10s, share: 0.2}
  - {at: 57.9s, do: clock, node: all, by: -12s, for: 4.11s}
  - {at: 42.31s, do: clock, node: all, by: -12s, for: 5.67s}
