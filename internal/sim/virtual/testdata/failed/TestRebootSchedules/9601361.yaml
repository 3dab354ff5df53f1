name: reboots-9601361
seed: 9601361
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
  points: [[0s, 50.0], [10s, 50.0], [10.5s, 49.6], [16s, 49.6], [16.5s, 50.0], [30s, 50.0], [30.5s, 49.6], [32s, 49.6], [32.5s, 50.0], [50s, 50.0], [50.5s, 49.6], [56s, 49.6], [56.5s, 50.0], [1m10s, 50.0], [1m10.5s, 49.6], [1m16s, 49.6], [1m16.5s, 50.0]]
faults:
  - {at: 20.112s, do: clock, node: [3, 4], by: -8s, for: 12s}
  - {at: 55.167s, do: clock, node: [0, 1, 2], by: 20s, for: 19s}
  - {at: 49.844s, do: kill, node: all, for: 1s}
  - {at: 26.864s, do: cut_region, region: north, for: 1m0s}
  - {at: 14.287s, do: reboot_devices, share: 0.5, for: 7s}
  - {at: 36.547s, do: reboot_devices, share: 0.5, for: 3s}
  - {at: 1m1.125s, do: reboot_devices, share: 0.5, for: 6s}
  - {at: 1m24.014s, do: reboot_devices, share: 0.5, for: 1s}
  - {at: 22.012s, do: reboot_meter, for: 28.429s}
  - {at: 54.185s, do: reboot_meter, for: 1.716s}
