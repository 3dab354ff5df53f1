name: reboots-9600187
seed: 9600187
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
  points: [[0s, 50.0], [10s, 50.0], [10.5s, 49.6], [12s, 49.6], [12.5s, 50.0], [30s, 50.0], [30.5s, 49.6], [36s, 49.6], [36.5s, 50.0], [50s, 50.0], [50.5s, 49.75], [56s, 49.75], [56.5s, 50.0], [1m10s, 50.0], [1m10.5s, 49.6], [1m16s, 49.6], [1m16.5s, 50.0]]
faults:
  - {at: 9.573s, do: clock, node: [3, 4], by: -40s, for: 9s}
  - {at: 43.528s, do: clock, node: [0, 1, 2], by: -20s, for: 11s}
  - {at: 1m3.357s, do: clock, node: all, by: -8s, for: 23s}
  - {at: 43.452s, do: kill, node: all, for: 3s}
  - {at: 1m4.099s, do: kill, node: [3, 4], for: 3s}
  - {at: 1m24.285s, do: kill, node: all, for: 2s}
  - {at: 4.622s, do: meter, by: 3s, for: 17s}
  - {at: 45.514s, do: cut_region, region: north, for: 41s}
  - {at: 232ms, do: reboot_devices, share: 0.5, for: 2s}
  - {at: 21.569s, do: reboot_devices, share: 0.5, for: 4s}
  - {at: 31.127s, do: reboot_devices, share: 0.5, for: 1s}
  - {at: 39.694s, do: reboot_devices, share: 0.5, for: 3s}
  - {at: 1m6.521s, do: reboot_devices, share: 0.5, for: 2s}
  - {at: 59.34s, do: reboot_meter, for: 2.835s}
