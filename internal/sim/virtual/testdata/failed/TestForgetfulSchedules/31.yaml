name: forgetful-31
seed: 31
duration: 2m22s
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
  points: [[0s, 50.0], [16.57s, 50.0], [17.57s, 49.79], [23.57s, 49.79], [23.97s, 50.0], [33.49s, 50.0], [34.49s, 49.6], [35.49s, 49.6], [35.89s, 50.0], [45.03s, 50.0], [46.03s, 49.6], [52.03s, 49.6], [52.43s, 50.0]]
faults:
  - {at: 2s, do: cut_region, region: south, for: 56.43s}
  - {at: 41.05s, do: reboot_devices, share: 0.5, for: 1s}
  - {at: 29.02s, do: reboot_devices, share: 0.5, for: 200ms}
  - {at: 4.91s, do: reboot_devices, share: 0.5, for: 1s}
  - {at: 30.57s, do: rollback_devices, age: 10s, share: 0.2}
  - {at: 42.73s, do: clock, node: all, by: 24h0m0s, for: 17.33s}
  - {at: 30.58s, do: clock, node: all, by: 12s, for: 17.17s}
