name: reboots-9600163
seed: 9600163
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
  points: [[0s, 50.0], [10s, 50.0], [10.5s, 49.6], [16s, 49.6], [16.5s, 50.0], [30s, 50.0], [30.5s, 49.75], [32s, 49.75], [32.5s, 50.0], [50s, 50.0], [50.5s, 49.6], [52s, 49.6], [52.5s, 50.0], [1m10s, 50.0], [1m10.5s, 49.6], [1m12s, 49.6], [1m12.5s, 50.0]]
faults:
  - {at: 13.283s, do: clock, node: all, by: -20s, for: 10s}
  - {at: 45.31s, do: clock, node: all, by: -8s, for: 15s}
  - {at: 1m23.557s, do: clock, node: [3, 4], by: 20s, for: 3s}
  - {at: 3.303s, do: kill, node: [0, 1, 2], for: 3s}
  - {at: 53.297s, do: kill, node: all, for: 1s}
  - {at: 1m1.045s, do: kill, node: [0, 1, 2], for: 2s}
  - {at: 1m11.731s, do: kill, node: all, for: 1s}
  - {at: 1m7.193s, do: meter, by: -3s, for: 19s}
  - {at: 50.897s, do: cut_region, region: north, for: 5s}
  - {at: 6.186s, do: reboot_devices, share: 0.5, for: 2s}
  - {at: 31.218s, do: reboot_devices, share: 0.5, for: 4s}
  - {at: 40.28s, do: reboot_devices, share: 0.5, for: 6s}
  - {at: 1m2.384s, do: reboot_devices, share: 0.5, for: 3s}
  - {at: 1m24.119s, do: reboot_devices, share: 0.5, for: 2s}
  - {at: 1m17.856s, do: reboot_meter, for: 2.816s}
