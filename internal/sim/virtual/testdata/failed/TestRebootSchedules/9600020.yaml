name: reboots-9600020
seed: 9600020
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
  points: [[0s, 50.0], [10s, 50.0], [10.5s, 49.75], [16s, 49.75], [16.5s, 50.0], [30s, 50.0], [30.5s, 49.6], [32s, 49.6], [32.5s, 50.0], [50s, 50.0], [50.5s, 49.6], [52s, 49.6], [52.5s, 50.0], [1m10s, 50.0], [1m10.5s, 49.75], [1m16s, 49.75], [1m16.5s, 50.0]]
faults:
  - {at: 476ms, do: clock, node: all, by: 20s, for: 16s}
  - {at: 22.137s, do: clock, node: [3, 4], by: -24h0m0s, for: 37s}
  - {at: 1m4.302s, do: clock, node: all, by: -8s, for: 1s}
  - {at: 1m23.45s, do: clock, node: [3, 4], by: 3s, for: 3s}
  - {at: 14.69s, do: kill, node: all, for: 1s}
  - {at: 1m1.479s, do: kill, node: all, for: 2s}
  - {at: 12.736s, do: meter, for: 34s}
  - {at: 18.711s, do: cut_region, region: north, for: 58s}
  - {at: 22.752s, do: reboot_devices, share: 0.5, for: 6s}
  - {at: 44.848s, do: reboot_devices, share: 0.5, for: 4s}
  - {at: 1m0.857s, do: reboot_devices, share: 0.5, for: 6s}
  - {at: 1m19.331s, do: reboot_devices, share: 0.5, for: 2s}
  - {at: 8.787s, do: reboot_meter, for: 16.093s}
  - {at: 1m24.245s, do: reboot_meter, for: 1.54s}
