name: reboots-9600117
seed: 9600117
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
  points: [[0s, 50.0], [10s, 50.0], [10.5s, 49.75], [12s, 49.75], [12.5s, 50.0], [30s, 50.0], [30.5s, 49.75], [32s, 49.75], [32.5s, 50.0], [50s, 50.0], [50.5s, 49.6], [52s, 49.6], [52.5s, 50.0], [1m10s, 50.0], [1m10.5s, 49.75], [1m12s, 49.75], [1m12.5s, 50.0]]
faults:
  - {at: 24.224s, do: clock, node: [0, 1, 2], by: -3s, for: 10s}
  - {at: 46.686s, do: clock, node: [3, 4], by: 20s, for: 2s}
  - {at: 1m11.139s, do: clock, node: [0, 1, 2], by: 3s, for: 15s}
  - {at: 47.572s, do: kill, node: all, for: 3s}
  - {at: 1m24.001s, do: kill, node: [3, 4], for: 2s}
  - {at: 38.053s, do: meter, for: 39s}
  - {at: 21.116s, do: cut_region, region: north, for: 47s}
  - {at: 2.792s, do: reboot_devices, share: 0.5, for: 6s}
  - {at: 33.68s, do: reboot_devices, share: 0.5, for: 4s}
  - {at: 57.382s, do: reboot_devices, share: 0.5, for: 6s}
  - {at: 1m10.412s, do: reboot_devices, share: 0.5, for: 1s}
  - {at: 1m10.58s, do: reboot_meter, for: 1.96s}
