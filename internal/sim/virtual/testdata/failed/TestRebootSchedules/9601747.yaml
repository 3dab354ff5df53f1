name: reboots-9601747
seed: 9601747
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
  points: [[0s, 50.0], [10s, 50.0], [10.5s, 49.6], [12s, 49.6], [12.5s, 50.0], [30s, 50.0], [30.5s, 49.75], [36s, 49.75], [36.5s, 50.0], [50s, 50.0], [50.5s, 49.75], [56s, 49.75], [56.5s, 50.0], [1m10s, 50.0], [1m10.5s, 49.6], [1m12s, 49.6], [1m12.5s, 50.0]]
faults:
  - {at: 149ms, do: clock, node: [0, 1, 2], by: 3s, for: 42s}
  - {at: 1m4.359s, do: clock, node: all, by: -8s, for: 19s}
  - {at: 8.431s, do: kill, node: [3, 4], for: 1s}
  - {at: 11.802s, do: kill, node: [0, 1, 2], for: 1s}
  - {at: 45.286s, do: kill, node: all, for: 1s}
  - {at: 1m23.083s, do: kill, node: all, for: 2s}
  - {at: 9.207s, do: cut_region, region: north, for: 1m1s}
  - {at: 13.308s, do: reboot_devices, share: 0.5, for: 5s}
  - {at: 23.448s, do: reboot_devices, share: 0.5, for: 3s}
  - {at: 41.202s, do: reboot_devices, share: 0.5, for: 3s}
  - {at: 49.664s, do: reboot_devices, share: 0.5, for: 7s}
  - {at: 1m16.582s, do: reboot_devices, share: 0.5, for: 6s}
  - {at: 1m0.678s, do: reboot_meter, for: 22.438s}
