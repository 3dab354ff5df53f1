name: reboots-9601255
seed: 9601255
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
  points: [[0s, 50.0], [10s, 50.0], [10.5s, 49.6], [16s, 49.6], [16.5s, 50.0], [30s, 50.0], [30.5s, 49.6], [36s, 49.6], [36.5s, 50.0], [50s, 50.0], [50.5s, 49.6], [52s, 49.6], [52.5s, 50.0], [1m10s, 50.0], [1m10.5s, 49.6], [1m16s, 49.6], [1m16.5s, 50.0]]
faults:
  - {at: 20.055s, do: clock, node: [0, 1, 2], by: 3s, for: 30s}
  - {at: 59.647s, do: clock, node: [0, 1, 2], by: 24h0m0s, for: 27s}
  - {at: 11.648s, do: kill, node: [3, 4], for: 1s}
  - {at: 16.698s, do: kill, node: all, for: 3s}
  - {at: 1m1.773s, do: kill, node: [0, 1, 2], for: 3s}
  - {at: 41.355s, do: meter, for: 7s}
  - {at: 43.099s, do: cut_region, region: north, for: 43s}
  - {at: 18.015s, do: reboot_devices, share: 0.5, for: 5s}
  - {at: 47.586s, do: reboot_devices, share: 0.5, for: 8s}
  - {at: 1m9.693s, do: reboot_devices, share: 0.5, for: 8s}
  - {at: 1m23.022s, do: reboot_devices, share: 0.5, for: 3s}
  - {at: 1m10.478s, do: reboot_meter, for: 1.069s}
