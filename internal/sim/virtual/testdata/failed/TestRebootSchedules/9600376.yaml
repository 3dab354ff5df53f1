name: reboots-9600376
seed: 9600376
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
  points: [[0s, 50.0], [10s, 50.0], [10.5s, 49.75], [16s, 49.75], [16.5s, 50.0], [30s, 50.0], [30.5s, 49.6], [36s, 49.6], [36.5s, 50.0], [50s, 50.0], [50.5s, 49.6], [56s, 49.6], [56.5s, 50.0], [1m10s, 50.0], [1m10.5s, 49.75], [1m12s, 49.75], [1m12.5s, 50.0]]
faults:
  - {at: 18.54s, do: clock, node: [0, 1, 2], by: -3s, for: 26s}
  - {at: 1m8.876s, do: clock, node: [0, 1, 2], by: 20s, for: 18s}
  - {at: 44.624s, do: kill, node: all, for: 2s}
  - {at: 1m10.581s, do: kill, node: all, for: 1s}
  - {at: 1m3.305s, do: meter, for: 8s}
  - {at: 14.886s, do: cut_region, region: north, for: 56s}
  - {at: 8.148s, do: reboot_devices, share: 0.5, for: 5s}
  - {at: 26.755s, do: reboot_devices, share: 0.5, for: 7s}
  - {at: 46.328s, do: reboot_devices, share: 0.5, for: 2s}
  - {at: 1m3.591s, do: reboot_devices, share: 0.5, for: 2s}
  - {at: 1m13.009s, do: reboot_devices, share: 0.5, for: 3s}
  - {at: 1m21.514s, do: reboot_devices, share: 0.5, for: 3s}
  - {at: 34.335s, do: reboot_meter, for: 6.288s}
  - {at: 1m9.828s, do: reboot_meter, for: 16.172s}
