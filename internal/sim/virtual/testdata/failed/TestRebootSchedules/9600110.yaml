name: reboots-9600110
seed: 9600110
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
  points: [[0s, 50.0], [10s, 50.0], [10.5s, 49.75], [16s, 49.75], [16.5s, 50.0], [30s, 50.0], [30.5s, 49.6], [36s, 49.6], [36.5s, 50.0], [50s, 50.0], [50.5s, 49.75], [56s, 49.75], [56.5s, 50.0], [1m10s, 50.0], [1m10.5s, 49.6], [1m12s, 49.6], [1m12.5s, 50.0]]
faults:
  - {at: 12.406s, do: clock, node: all, by: -20s, for: 41s}
  - {at: 1m15.431s, do: clock, node: all, by: 3s, for: 11s}
  - {at: 23.469s, do: kill, node: [3, 4], for: 2s}
  - {at: 53.482s, do: kill, node: all, for: 3s}
  - {at: 57.192s, do: kill, node: [3, 4], for: 2s}
  - {at: 1m7.121s, do: kill, node: [3, 4], for: 2s}
  - {at: 45.236s, do: cut_region, region: north, for: 28s}
  - {at: 15.78s, do: reboot_devices, share: 0.5, for: 4s}
  - {at: 23.091s, do: reboot_devices, share: 0.5, for: 5s}
  - {at: 42.504s, do: reboot_devices, share: 0.5, for: 4s}
  - {at: 1m10.194s, do: reboot_devices, share: 0.5, for: 1s}
  - {at: 1.663s, do: reboot_meter, for: 1.442s}
  - {at: 15.734s, do: reboot_meter, for: 1.383s}
  - {at: 1m20.944s, do: reboot_meter, for: 1.602s}
