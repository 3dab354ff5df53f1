name: reboots-6100020
seed: 6100020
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
  - {at: 7.888s, do: clock, node: all, by: -8s, for: 10s}
  - {at: 38.567s, do: clock, node: all, by: -40s, for: 23s}
  - {at: 1m22.151s, do: clock, node: all, by: 40s, for: 4s}
  - {at: 42.01s, do: kill, node: all, for: 2s}
  - {at: 21.656s, do: meter, for: 5s}
  - {at: 55.761s, do: cut_region, region: north, for: 31s}
  - {at: 3.186s, do: reboot_devices, share: 0.5, for: 7s}
  - {at: 23.072s, do: reboot_devices, share: 0.5, for: 3s}
  - {at: 44.81s, do: reboot_devices, share: 0.5, for: 6s}
  - {at: 57.228s, do: reboot_devices, share: 0.5, for: 4s}
  - {at: 1m24.035s, do: reboot_devices, share: 0.5, for: 2s}
  - {at: 31.056s, do: reboot_meter, for: 25.753s}
