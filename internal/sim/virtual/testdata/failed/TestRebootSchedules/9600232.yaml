name: reboots-9600232
seed: 9600232
duration: 1m50s
cluster: {nodes: 5}
contract: {product: static, lease: 12s, sustain: 15m0s, cover_percent: 25}
regions:
  - {name: north, devices: 60, mw: 0.035}
  - {name: south, devices: 40, mw: 0.02}
fleet:
  mix: {battery: 0.4, water_heater: 0.35, ev_charger: 0.25}
  drift: 0.15
  noise_hz: 0.005
  chatty: {share: 0.0, factor: 1}
  clock: {skew: 0s, drift_ppm: 400.0}
  stuck: {share: 0.1}
network: {rtt: 0s, rtt_p99: 0s, loss: 0.0, duplicate: 0.0}
frequency:
  points: [[0s, 50.0], [10s, 50.0], [10.5s, 49.6], [12s, 49.6], [12.5s, 50.0], [30s, 50.0], [30.5s, 49.6], [36s, 49.6], [36.5s, 50.0], [50s, 50.0], [50.5s, 49.75], [52s, 49.75], [52.5s, 50.0], [1m10s, 50.0], [1m10.5s, 49.6], [1m12s, 49.6], [1m12.5s, 50.0]]
faults:
  - {at: 23.083s, do: clock, node: all, by: 20s, for: 42s}
  - {at: 1m20.381s, do: clock, node: all, by: -40s, for: 6s}
  - {at: 16.376s, do: kill, node: all, for: 2s}
  - {at: 49.217s, do: kill, node: [3, 4], for: 1s}
  - {at: 55.802s, do: kill, node: [0, 1, 2], for: 1s}
  - {at: 1m14.234s, do: kill, node: [0, 1, 2], for: 1s}
  - {at: 25.544s, do: meter, for: 34s}
  - {at: 11.549s, do: cut_region, region: north, for: 29s}
  - {at: 1m10.316s, do: cut_region, region: north, for: 16s}
  - {at: 9.156s, do: reboot_devices, share: 0.5, for: 8s}
  - {at: 26.39s, do: reboot_devices, share: 0.5, for: 8s}
  - {at: 47.496s, do: reboot_devices, share: 0.5, for: 2s}
  - {at: 1m8.68s, do: reboot_devices, share: 0.5, for: 6s}
  - {at: 19.57s, do: reboot_meter, for: 18.938s}
