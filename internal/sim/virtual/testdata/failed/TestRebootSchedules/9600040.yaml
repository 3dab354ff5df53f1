name: reboots-9600040
seed: 9600040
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
  points: [[0s, 50.0], [10s, 50.0], [10.5s, 49.6], [16s, 49.6], [16.5s, 50.0], [30s, 50.0], [30.5s, 49.6], [36s, 49.6], [36.5s, 50.0], [50s, 50.0], [50.5s, 49.6], [56s, 49.6], [56.5s, 50.0], [1m10s, 50.0], [1m10.5s, 49.75], [1m16s, 49.75], [1m16.5s, 50.0]]
faults:
  - {at: 19.531s, do: clock, node: [0, 1, 2], by: -24h0m0s, for: 42s}
  - {at: 1m6.466s, do: clock, node: all, by: -20s, for: 20s}
  - {at: 8.34s, do: kill, node: [3, 4], for: 1s}
  - {at: 19.514s, do: kill, node: [0, 1, 2], for: 1s}
  - {at: 32.483s, do: kill, node: all, for: 2s}
  - {at: 1m4.607s, do: kill, node: all, for: 1s}
  - {at: 31.893s, do: meter, by: 24h0m0s, for: 31s}
  - {at: 1.576s, do: cut_region, region: north, for: 29s}
  - {at: 1m11.621s, do: cut_region, region: north, for: 15s}
  - {at: 2.67s, do: reboot_devices, share: 0.5, for: 2s}
  - {at: 15.343s, do: reboot_devices, share: 0.5, for: 4s}
  - {at: 26.838s, do: reboot_devices, share: 0.5, for: 3s}
  - {at: 48.429s, do: reboot_devices, share: 0.5, for: 2s}
  - {at: 58.584s, do: reboot_devices, share: 0.5, for: 1s}
  - {at: 1m18.475s, do: reboot_devices, share: 0.5, for: 7s}
  - {at: 24.652s, do: reboot_meter, for: 11.577s}
