name: forgetful-213
seed: 213
duration: 2m33s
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
  points: [[0s, 50.0], [10.17s, 50.0], [11.17s, 49.6], [17.17s, 49.6], [17.57s, 50.0], [29.16s, 50.0], [30.16s, 49.79], [32.16s, 49.79], [32.56s, 50.0], [42.73s, 50.0], [43.73s, 49.79], [46.73s, 49.79], [47.13s, 50.0], [59.83s, 50.0], [1m0.83s, 49.5], [1m2.83s, 49.5], [1m3.23s, 50.0]]
faults:
  - {at: 2s, do: cut_region, region: south, for: 1m7.23s}
  - {at: 1m5.82s, do: reboot_devices, share: 0.5, for: 200ms}
  - {at: 11.84s, do: reboot_devices, share: 0.5, for: 12s}
  - {at: 41.2s, do: reboot_devices, share: 0.5, for: 12s}
  - {at: 1m5.69s, do: reboot_devices, share: 0.5, for: 1s}
  - {at: 1m7.13s, do: reboot_devices, share: 0.5, for: 200ms}
  - {at: 41.33s, do: reboot_devices, share: 0.5, for: 1s}
  - {at: 24.11s, do: reboot_devices, share: 0.5, for: 12s}
  - {at: 28.94s, do: rollback_devices, age: 3s, share: 0.2}
