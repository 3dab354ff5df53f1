name: reboots-9601460
seed: 9601460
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
  points: [[0s, 50.0], [10s, 50.0], [10.5s, 49.6], [16s, 49.6], [16.5s, 50.0], [30s, 50.0], [30.5s, 49.75], [36s, 49.75], [36.5s, 50.0], [50s, 50.0], [50.5s, 49.6], [52s, 49.6], [52.5s, 50.0], [1m10s, 50.0], [1m10.5s, 49.6], [1m12s, 49.6], [1m12.5s, 50.0]]
faults:
  - {at: 4.529s, do: clock, node: all, by: 20s, for: 44s}
  - {at: 1m10.069s, do: clock, node: [3, 4], by: -20s, for: 4s}
  - {at: 1m24.672s, do: clock, node: [3, 4], by: -24h0m0s, for: 2s}
  - {at: 30.062s, do: kill, node: all, for: 1s}
  - {at: 1m2.294s, do: kill, node: [3, 4], for: 3s}
  - {at: 1m12.215s, do: kill, node: all, for: 2s}
  - {at: 59.035s, do: meter, for: 25s}
  - {at: 45ms, do: cut_region, region: north, for: 32s}
  - {at: 1m10.353s, do: cut_region, region: north, for: 16s}
  - {at: 7.774s, do: reboot_devices, share: 0.5, for: 5s}
  - {at: 23.852s, do: reboot_devices, share: 0.5, for: 3s}
  - {at: 40.141s, do: reboot_devices, share: 0.5, for: 6s}
  - {at: 54.052s, do: reboot_devices, share: 0.5, for: 3s}
  - {at: 1m22.42s, do: reboot_devices, share: 0.5, for: 4s}
  - {at: 48.866s, do: reboot_meter, for: 1.29s}
