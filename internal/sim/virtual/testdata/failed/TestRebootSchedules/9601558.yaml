name: reboots-9601558
seed: 9601558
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
  points: [[0s, 50.0], [10s, 50.0], [10.5s, 49.6], [16s, 49.6], [16.5s, 50.0], [30s, 50.0], [30.5s, 49.6], [32s, 49.6], [32.5s, 50.0], [50s, 50.0], [50.5s, 49.6], [56s, 49.6], [56.5s, 50.0], [1m10s, 50.0], [1m10.5s, 49.75], [1m16s, 49.75], [1m16.5s, 50.0]]
faults:
  - {at: 9.82s, do: clock, node: [3, 4], by: -40s, for: 46s}
  - {at: 1m16.417s, do: clock, node: all, by: -3s, for: 10s}
  - {at: 45.052s, do: kill, node: all, for: 2s}
  - {at: 55.771s, do: kill, node: all, for: 2s}
  - {at: 1m6.705s, do: kill, node: [3, 4], for: 1s}
  - {at: 47.868s, do: cut_region, region: north, for: 15s}
  - {at: 24.128s, do: reboot_devices, share: 0.5, for: 4s}
  - {at: 49.028s, do: reboot_devices, share: 0.5, for: 2s}
  - {at: 1m13.569s, do: reboot_devices, share: 0.5, for: 2s}
  - {at: 24.755s, do: reboot_meter, for: 844ms}
  - {at: 1m6.684s, do: reboot_meter, for: 878ms}
