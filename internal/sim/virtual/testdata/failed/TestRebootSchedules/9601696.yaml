name: reboots-9601696
seed: 9601696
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
  points: [[0s, 50.0], [10s, 50.0], [10.5s, 49.6], [16s, 49.6], [16.5s, 50.0], [30s, 50.0], [30.5s, 49.6], [36s, 49.6], [36.5s, 50.0], [50s, 50.0], [50.5s, 49.75], [52s, 49.75], [52.5s, 50.0], [1m10s, 50.0], [1m10.5s, 49.6], [1m16s, 49.6], [1m16.5s, 50.0]]
faults:
  - {at: 13.869s, do: clock, node: all, by: 8s, for: 1s}
  - {at: 39.585s, do: clock, node: [0, 1, 2], by: -24h0m0s, for: 18s}
  - {at: 1m7.622s, do: clock, node: all, by: 40s, for: 19s}
  - {at: 26.769s, do: kill, node: [3, 4], for: 1s}
  - {at: 32.401s, do: kill, node: all, for: 2s}
  - {at: 1m2.162s, do: kill, node: all, for: 1s}
  - {at: 1m20.473s, do: kill, node: [0, 1, 2], for: 3s}
  - {at: 19.701s, do: cut_region, region: north, for: 19s}
  - {at: 12.55s, do: reboot_devices, share: 0.5, for: 8s}
  - {at: 23.314s, do: reboot_devices, share: 0.5, for: 4s}
  - {at: 41.077s, do: reboot_devices, share: 0.5, for: 4s}
  - {at: 53.861s, do: reboot_devices, share: 0.5, for: 3s}
  - {at: 1m8.737s, do: reboot_devices, share: 0.5, for: 2s}
  - {at: 1m18.075s, do: reboot_devices, share: 0.5, for: 1s}
  - {at: 8.494s, do: reboot_meter, for: 789ms}
  - {at: 1m15.594s, do: reboot_meter, for: 10.406s}
