name: reboots-9600193
seed: 9600193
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
  points: [[0s, 50.0], [10s, 50.0], [10.5s, 49.75], [16s, 49.75], [16.5s, 50.0], [30s, 50.0], [30.5s, 49.75], [36s, 49.75], [36.5s, 50.0], [50s, 50.0], [50.5s, 49.6], [52s, 49.6], [52.5s, 50.0], [1m10s, 50.0], [1m10.5s, 49.75], [1m12s, 49.75], [1m12.5s, 50.0]]
faults:
  - {at: 22.758s, do: clock, node: all, by: 20s, for: 8s}
  - {at: 36.73s, do: clock, node: [3, 4], by: -20s, for: 11s}
  - {at: 58.161s, do: clock, node: [3, 4], by: 3s, for: 28s}
  - {at: 15.11s, do: kill, node: [0, 1, 2], for: 1s}
  - {at: 56.802s, do: kill, node: all, for: 2s}
  - {at: 1m7.048s, do: kill, node: all, for: 3s}
  - {at: 1m15.846s, do: kill, node: all, for: 1s}
  - {at: 22.468s, do: cut_region, region: north, for: 1m4s}
  - {at: 10.663s, do: reboot_devices, share: 0.5, for: 8s}
  - {at: 19.796s, do: reboot_devices, share: 0.5, for: 3s}
  - {at: 38.483s, do: reboot_devices, share: 0.5, for: 7s}
  - {at: 56.807s, do: reboot_devices, share: 0.5, for: 6s}
  - {at: 1m16.707s, do: reboot_devices, share: 0.5, for: 3s}
  - {at: 1m8.748s, do: reboot_meter, for: 568ms}
  - {at: 1m18.581s, do: reboot_meter, for: 7.419s}
