name: forgetful-88
seed: 88
duration: 2m18s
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
  points: [[0s, 50.0], [13.81s, 50.0], [14.81s, 49.79], [15.81s, 49.79], [16.21s, 50.0], [28.82s, 50.0], [29.82s, 49.79], [30.82s, 49.79], [31.22s, 50.0], [45.13s, 50.0], [46.13s, 49.72], [47.13s, 49.72], [47.53s, 50.0]]
faults:
  - {at: 2s, do: cut_region, region: south, for: 51.53s}
  - {at: 16.57s, do: reboot_devices, share: 0.5, for: 1s}
  - {at: 6.05s, do: reboot_devices, share: 0.5, for: 1s}
  - {at: 49.42s, do: reboot_devices, share: 0.5, for: 1s}
  - {at: 2.46s, do: reboot_devices, share: 0.5, for: 1s}
  - {at: 15.08s, do: reboot_devices, share: 0.5, for: 200ms}
  - {at: 15.41s, do: reboot_devices, share: 0.5, for: 12s}
  - {at: 39.37s, do: reboot_devices, share: 0.5, for: 12s}
  - {at: 49.12s, do: rollback_devices, age: 10s, share: 0.2}
  - {at: 19.56s, do: clock, node: all, by: -24h0m0s, for: 15.07s}
