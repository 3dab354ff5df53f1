name: forgetful-95
seed: 95
duration: 2m32s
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
  points: [[0s, 50.0], [11.1s, 50.0], [12.1s, 49.79], [18.1s, 49.79], [18.5s, 50.0], [28.47s, 50.0], [29.47s, 49.6], [30.47s, 49.6], [30.87s, 50.0], [43.79s, 50.0], [44.79s, 49.6], [50.79s, 49.6], [51.19s, 50.0], [1m0.04s, 50.0], [1m1.04s, 49.6], [1m2.04s, 49.6], [1m2.44s, 50.0]]
faults:
  - {at: 2s, do: cut_region, region: south, for: 1m6.44s}
  - {at: 26.84s, do: reboot_devices, share: 0.5, for: 200ms}
  - {at: 32.36s, do: reboot_devices, share: 0.5, for: 1s}
  - {at: 43.07s, do: reboot_devices, share: 0.5, for: 200ms}
  - {at: 28.57s, do: reboot_devices, share: 0.5, for: 1s}
  - {at: 51.73s, do: reboot_devices, share: 0.5, for: 1s}
  - {at: 26.4s, do: reboot_devices, share: 0.5, for: 1s}
  - {at: 28.23s, do: reboot_devices, share: 0.5, for: 12s}
  - {at: 51.56s, do: rollback_devices, age: 10s, share: 0.2}
  - {at: 10.78s, do: clock, node: all, by: 24h0m0s, for: 11.37s}
