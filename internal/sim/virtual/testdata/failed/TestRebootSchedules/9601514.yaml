name: reboots-9601514
seed: 9601514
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
  - {at: 24.145s, do: clock, node: all, by: 40s, for: 4s}
  - {at: 29.225s, do: clock, node: [3, 4], by: -8s, for: 29s}
  - {at: 1m0.485s, do: clock, node: [3, 4], by: 20s, for: 2s}
  - {at: 1m11.187s, do: clock, node: all, by: -20s, for: 4s}
  - {at: 1m20.803s, do: clock, node: [3, 4], by: -24h0m0s, for: 6s}
  - {at: 10.469s, do: kill, node: [0, 1, 2], for: 3s}
  - {at: 16.585s, do: kill, node: [3, 4], for: 2s}
  - {at: 1m7.894s, do: kill, node: [0, 1, 2], for: 3s}
  - {at: 41.155s, do: meter, by: 3s, for: 39s}
  - {at: 8.283s, do: cut_region, region: north, for: 34s}
  - {at: 44.81s, do: cut_region, region: north, for: 24s}
  - {at: 10.12s, do: reboot_devices, share: 0.5, for: 2s}
  - {at: 15.8s, do: reboot_devices, share: 0.5, for: 3s}
  - {at: 31.693s, do: reboot_devices, share: 0.5, for: 1s}
  - {at: 48.337s, do: reboot_devices, share: 0.5, for: 6s}
  - {at: 57.611s, do: reboot_devices, share: 0.5, for: 8s}
  - {at: 1m22.065s, do: reboot_meter, for: 3.935s}
