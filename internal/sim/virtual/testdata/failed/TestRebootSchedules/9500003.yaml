name: reboots-9500003
seed: 9500003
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
network: {rtt: 0s, rtt_p99: 0s, loss: 0.0, duplicate: 0.0}
frequency:
  points: [[0s, 50.0], [10s, 50.0], [10.5s, 49.6], [12s, 49.6], [12.5s, 50.0], [30s, 50.0], [30.5s, 49.6], [32s, 49.6], [32.5s, 50.0], [50s, 50.0], [50.5s, 49.6], [52s, 49.6], [52.5s, 50.0], [1m10s, 50.0], [1m10.5s, 49.6], [1m12s, 49.6], [1m12.5s, 50.0]]
faults:
  - {at: 9.796s, do: clock, node: [3, 4], by: 8s, for: 8s}
  - {at: 20.318s, do: clock, node: all, by: -24h0m0s, for: 15s}
  - {at: 39.489s, do: clock, node: all, by: 8s, for: 23s}
  - {at: 1m18.345s, do: clock, node: all, by: -20s, for: 8s}
  - {at: 15.233s, do: kill, node: [0, 1, 2], for: 1s}
  - {at: 23.405s, do: kill, node: all, for: 1s}
  - {at: 1m4.517s, do: kill, node: all, for: 3s}
  - {at: 32.379s, do: meter, for: 35s}
  - {at: 1m9.414s, do: meter, for: 14s}
  - {at: 9.144s, do: cut_region, region: north, for: 48s}
  - {at: 1m19.345s, do: cut_region, region: north, for: 7s}
  - {at: 15.832s, do: reboot_devices, share: 0.5, for: 3s}
  - {at: 35.127s, do: reboot_devices, share: 0.5, for: 4s}
  - {at: 45.65s, do: reboot_devices, share: 0.5, for: 8s}
  - {at: 58.167s, do: reboot_devices, share: 0.5, for: 6s}
  - {at: 1m17.693s, do: reboot_devices, share: 0.5, for: 7s}
  - {at: 32.379s, do: reboot_meter, for: 0s}
  - {at: 67.379s, do: reboot_meter, for: 0s}
  - {at: 69.414s, do: reboot_meter, for: 0s}
  - {at: 83.414s, do: reboot_meter, for: 0s}
