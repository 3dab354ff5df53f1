name: reboots-9600778
seed: 9600778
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
  points: [[0s, 50.0], [10s, 50.0], [10.5s, 49.75], [16s, 49.75], [16.5s, 50.0], [30s, 50.0], [30.5s, 49.6], [36s, 49.6], [36.5s, 50.0], [50s, 50.0], [50.5s, 49.6], [56s, 49.6], [56.5s, 50.0], [1m10s, 50.0], [1m10.5s, 49.75], [1m16s, 49.75], [1m16.5s, 50.0]]
faults:
  - {at: 2.556s, do: clock, node: all, by: 8s, for: 41s}
  - {at: 1m0.784s, do: clock, node: [0, 1, 2], by: 3s, for: 26s}
  - {at: 44.676s, do: kill, node: [3, 4], for: 2s}
  - {at: 53.095s, do: kill, node: [3, 4], for: 1s}
  - {at: 1m2.155s, do: kill, node: [0, 1, 2], for: 1s}
  - {at: 1m17.34s, do: kill, node: [3, 4], for: 1s}
  - {at: 15.756s, do: meter, by: -20s, for: 17s}
  - {at: 9.308s, do: cut_region, region: north, for: 1m1s}
  - {at: 24.449s, do: reboot_devices, share: 0.5, for: 4s}
  - {at: 41s, do: reboot_devices, share: 0.5, for: 3s}
  - {at: 51.433s, do: reboot_devices, share: 0.5, for: 6s}
  - {at: 1m21.548s, do: reboot_devices, share: 0.5, for: 3s}
  - {at: 3.022s, do: reboot_meter, for: 96ms}
  - {at: 25.92s, do: reboot_meter, for: 3.317s}
  - {at: 40.223s, do: reboot_meter, for: 919ms}
