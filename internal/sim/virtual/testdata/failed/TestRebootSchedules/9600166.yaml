name: reboots-9600166
seed: 9600166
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
  points: [[0s, 50.0], [10s, 50.0], [10.5s, 49.6], [12s, 49.6], [12.5s, 50.0], [30s, 50.0], [30.5s, 49.6], [36s, 49.6], [36.5s, 50.0], [50s, 50.0], [50.5s, 49.75], [56s, 49.75], [56.5s, 50.0], [1m10s, 50.0], [1m10.5s, 49.6], [1m12s, 49.6], [1m12.5s, 50.0]]
faults:
  - {at: 763ms, do: clock, node: all, by: 24h0m0s, for: 15s}
  - {at: 21.894s, do: clock, node: [0, 1, 2], by: -20s, for: 33s}
  - {at: 1m6.692s, do: clock, node: all, by: 8s, for: 20s}
  - {at: 10.251s, do: kill, node: all, for: 2s}
  - {at: 50.713s, do: kill, node: [0, 1, 2], for: 1s}
  - {at: 1m6.615s, do: kill, node: [3, 4], for: 1s}
  - {at: 1m22.074s, do: kill, node: [3, 4], for: 3s}
  - {at: 1m20.122s, do: meter, by: -24h0m0s, for: 6s}
  - {at: 30.396s, do: cut_region, region: north, for: 37s}
  - {at: 22.209s, do: reboot_devices, share: 0.5, for: 5s}
  - {at: 47.173s, do: reboot_devices, share: 0.5, for: 2s}
  - {at: 50.323s, do: reboot_devices, share: 0.5, for: 1s}
  - {at: 1m9.58s, do: reboot_devices, share: 0.5, for: 5s}
  - {at: 1m23.162s, do: reboot_devices, share: 0.5, for: 3s}
  - {at: 8.068s, do: reboot_meter, for: 23.67s}
  - {at: 1m10.48s, do: reboot_meter, for: 15.413s}
