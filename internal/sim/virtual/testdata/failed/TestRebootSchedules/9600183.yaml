name: reboots-9600183
seed: 9600183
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
  points: [[0s, 50.0], [10s, 50.0], [10.5s, 49.6], [12s, 49.6], [12.5s, 50.0], [30s, 50.0], [30.5s, 49.6], [32s, 49.6], [32.5s, 50.0], [50s, 50.0], [50.5s, 49.6], [56s, 49.6], [56.5s, 50.0], [1m10s, 50.0], [1m10.5s, 49.75], [1m16s, 49.75], [1m16.5s, 50.0]]
faults:
  - {at: 1.402s, do: clock, node: all, by: 3s, for: 20s}
  - {at: 28.109s, do: clock, node: all, by: 3s, for: 23s}
  - {at: 1m5.306s, do: clock, node: all, by: -40s, for: 11s}
  - {at: 30.867s, do: kill, node: all, for: 3s}
  - {at: 1m12.534s, do: kill, node: all, for: 1s}
  - {at: 13.364s, do: cut_region, region: north, for: 1m10s}
  - {at: 4.235s, do: reboot_devices, share: 0.5, for: 7s}
  - {at: 13.358s, do: reboot_devices, share: 0.5, for: 1s}
  - {at: 18.556s, do: reboot_devices, share: 0.5, for: 6s}
  - {at: 37.475s, do: reboot_devices, share: 0.5, for: 2s}
  - {at: 54.779s, do: reboot_devices, share: 0.5, for: 4s}
  - {at: 1m17.372s, do: reboot_devices, share: 0.5, for: 5s}
  - {at: 28.614s, do: reboot_meter, for: 1.449s}
