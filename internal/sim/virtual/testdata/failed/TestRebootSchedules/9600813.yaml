name: reboots-9600813
seed: 9600813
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
  points: [[0s, 50.0], [10s, 50.0], [10.5s, 49.6], [12s, 49.6], [12.5s, 50.0], [30s, 50.0], [30.5s, 49.6], [36s, 49.6], [36.5s, 50.0], [50s, 50.0], [50.5s, 49.6], [52s, 49.6], [52.5s, 50.0], [1m10s, 50.0], [1m10.5s, 49.75], [1m12s, 49.75], [1m12.5s, 50.0]]
faults:
  - {at: 14.241s, do: clock, node: all, by: -24h0m0s, for: 31s}
  - {at: 55.716s, do: clock, node: [3, 4], by: -24h0m0s, for: 2s}
  - {at: 1m12.402s, do: clock, node: all, by: 3s, for: 14s}
  - {at: 39.069s, do: kill, node: [0, 1, 2], for: 1s}
  - {at: 56.503s, do: kill, node: [0, 1, 2], for: 2s}
  - {at: 55.57s, do: cut_region, region: north, for: 31s}
  - {at: 11.285s, do: reboot_devices, share: 0.5, for: 3s}
  - {at: 36.649s, do: reboot_devices, share: 0.5, for: 2s}
  - {at: 45.038s, do: reboot_devices, share: 0.5, for: 1s}
  - {at: 49.237s, do: reboot_devices, share: 0.5, for: 4s}
  - {at: 1m7.397s, do: reboot_devices, share: 0.5, for: 8s}
  - {at: 1m6.452s, do: reboot_meter, for: 739ms}
