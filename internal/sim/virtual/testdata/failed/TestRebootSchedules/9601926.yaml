name: reboots-9601926
seed: 9601926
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
  points: [[0s, 50.0], [10s, 50.0], [10.5s, 49.6], [16s, 49.6], [16.5s, 50.0], [30s, 50.0], [30.5s, 49.6], [36s, 49.6], [36.5s, 50.0], [50s, 50.0], [50.5s, 49.6], [52s, 49.6], [52.5s, 50.0], [1m10s, 50.0], [1m10.5s, 49.75], [1m12s, 49.75], [1m12.5s, 50.0]]
faults:
  - {at: 2.744s, do: clock, node: [3, 4], by: -20s, for: 3s}
  - {at: 13.816s, do: clock, node: all, by: -40s, for: 37s}
  - {at: 52.337s, do: clock, node: all, by: 40s, for: 27s}
  - {at: 8.483s, do: kill, node: [0, 1, 2], for: 1s}
  - {at: 43.152s, do: kill, node: all, for: 2s}
  - {at: 52.489s, do: kill, node: all, for: 3s}
  - {at: 1m9.691s, do: kill, node: all, for: 1s}
  - {at: 1m1.263s, do: meter, by: 40s, for: 10s}
  - {at: 41.526s, do: cut_region, region: north, for: 45s}
  - {at: 6.547s, do: reboot_devices, share: 0.5, for: 6s}
  - {at: 37.119s, do: reboot_devices, share: 0.5, for: 5s}
  - {at: 54.045s, do: reboot_devices, share: 0.5, for: 1s}
  - {at: 56.393s, do: reboot_devices, share: 0.5, for: 3s}
  - {at: 1m21.847s, do: reboot_devices, share: 0.5, for: 5s}
  - {at: 27.031s, do: reboot_meter, for: 1.388s}
  - {at: 28.941s, do: reboot_meter, for: 14.009s}
  - {at: 58.149s, do: reboot_meter, for: 15.091s}
