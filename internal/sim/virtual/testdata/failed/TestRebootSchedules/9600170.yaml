name: reboots-9600170
seed: 9600170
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
  points: [[0s, 50.0], [10s, 50.0], [10.5s, 49.6], [16s, 49.6], [16.5s, 50.0], [30s, 50.0], [30.5s, 49.6], [36s, 49.6], [36.5s, 50.0], [50s, 50.0], [50.5s, 49.6], [52s, 49.6], [52.5s, 50.0], [1m10s, 50.0], [1m10.5s, 49.6], [1m12s, 49.6], [1m12.5s, 50.0]]
faults:
  - {at: 9.235s, do: clock, node: all, by: -40s, for: 23s}
  - {at: 40.632s, do: clock, node: all, by: 3s, for: 40s}
  - {at: 1m22.665s, do: clock, node: [3, 4], by: 20s, for: 4s}
  - {at: 29.011s, do: kill, node: [3, 4], for: 3s}
  - {at: 44.402s, do: kill, node: [3, 4], for: 3s}
  - {at: 17.526s, do: meter, by: -20s, for: 37s}
  - {at: 27.712s, do: cut_region, region: north, for: 8s}
  - {at: 1m7.48s, do: cut_region, region: north, for: 19s}
  - {at: 16.342s, do: reboot_devices, share: 0.5, for: 7s}
  - {at: 37.549s, do: reboot_devices, share: 0.5, for: 6s}
  - {at: 1m5.386s, do: reboot_devices, share: 0.5, for: 1s}
  - {at: 38.649s, do: reboot_meter, for: 784ms}
  - {at: 56.89s, do: reboot_meter, for: 377ms}
