name: reboots-9601503
seed: 9601503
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
  points: [[0s, 50.0], [10s, 50.0], [10.5s, 49.6], [12s, 49.6], [12.5s, 50.0], [30s, 50.0], [30.5s, 49.6], [32s, 49.6], [32.5s, 50.0], [50s, 50.0], [50.5s, 49.6], [52s, 49.6], [52.5s, 50.0], [1m10s, 50.0], [1m10.5s, 49.6], [1m16s, 49.6], [1m16.5s, 50.0]]
faults:
  - {at: 156ms, do: clock, node: all, by: 40s, for: 1s}
  - {at: 6.517s, do: clock, node: [0, 1, 2], by: 20s, for: 17s}
  - {at: 25.207s, do: clock, node: all, by: -40s, for: 16s}
  - {at: 53.409s, do: clock, node: all, by: 20s, for: 33s}
  - {at: 39.111s, do: kill, node: [0, 1, 2], for: 1s}
  - {at: 1m11.549s, do: kill, node: all, for: 3s}
  - {at: 1m24.285s, do: kill, node: [3, 4], for: 2s}
  - {at: 39.47s, do: meter, by: 20s, for: 34s}
  - {at: 1m14.318s, do: meter, for: 12s}
  - {at: 18.476s, do: cut_region, region: north, for: 21s}
  - {at: 9.667s, do: reboot_devices, share: 0.5, for: 7s}
  - {at: 31.11s, do: reboot_devices, share: 0.5, for: 4s}
  - {at: 59.727s, do: reboot_devices, share: 0.5, for: 7s}
  - {at: 1m9.113s, do: reboot_devices, share: 0.5, for: 1s}
  - {at: 1m21.698s, do: reboot_devices, share: 0.5, for: 5s}
  - {at: 42.722s, do: reboot_meter, for: 1.996s}
