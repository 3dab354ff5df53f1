name: reboots-9601208
seed: 9601208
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
  points: [[0s, 50.0], [10s, 50.0], [10.5s, 49.75], [16s, 49.75], [16.5s, 50.0], [30s, 50.0], [30.5s, 49.6], [36s, 49.6], [36.5s, 50.0], [50s, 50.0], [50.5s, 49.6], [56s, 49.6], [56.5s, 50.0], [1m10s, 50.0], [1m10.5s, 49.6], [1m16s, 49.6], [1m16.5s, 50.0]]
faults:
  - {at: 4.853s, do: clock, node: all, by: -8s, for: 30s}
  - {at: 49.691s, do: clock, node: [0, 1, 2], by: -24h0m0s, for: 11s}
  - {at: 1m15.373s, do: clock, node: all, by: -20s, for: 11s}
  - {at: 9.127s, do: kill, node: [3, 4], for: 1s}
  - {at: 50.616s, do: kill, node: [0, 1, 2], for: 3s}
  - {at: 1m7.32s, do: kill, node: all, for: 3s}
  - {at: 6.394s, do: cut_region, region: north, for: 34s}
  - {at: 55.813s, do: cut_region, region: north, for: 31s}
  - {at: 6.478s, do: reboot_devices, share: 0.5, for: 6s}
  - {at: 30.636s, do: reboot_devices, share: 0.5, for: 3s}
  - {at: 35.088s, do: reboot_devices, share: 0.5, for: 8s}
  - {at: 59.489s, do: reboot_devices, share: 0.5, for: 6s}
  - {at: 1m0.31s, do: reboot_meter, for: 351ms}
