name: reboots-9601160
seed: 9601160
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
  points: [[0s, 50.0], [10s, 50.0], [10.5s, 49.6], [16s, 49.6], [16.5s, 50.0], [30s, 50.0], [30.5s, 49.75], [36s, 49.75], [36.5s, 50.0], [50s, 50.0], [50.5s, 49.75], [52s, 49.75], [52.5s, 50.0], [1m10s, 50.0], [1m10.5s, 49.6], [1m12s, 49.6], [1m12.5s, 50.0]]
faults:
  - {at: 3.17s, do: clock, node: [3, 4], by: 40s, for: 36s}
  - {at: 1m0.456s, do: clock, node: all, by: 40s, for: 26s}
  - {at: 18.26s, do: kill, node: [3, 4], for: 2s}
  - {at: 36.461s, do: kill, node: all, for: 2s}
  - {at: 41.378s, do: kill, node: [3, 4], for: 2s}
  - {at: 1m10.682s, do: kill, node: [3, 4], for: 1s}
  - {at: 32.405s, do: meter, for: 29s}
  - {at: 13.079s, do: cut_region, region: north, for: 1s}
  - {at: 40.594s, do: cut_region, region: north, for: 46s}
  - {at: 24.874s, do: reboot_devices, share: 0.5, for: 5s}
  - {at: 49.74s, do: reboot_devices, share: 0.5, for: 5s}
  - {at: 57.24s, do: reboot_devices, share: 0.5, for: 8s}
  - {at: 1m12.618s, do: reboot_devices, share: 0.5, for: 6s}
  - {at: 48.886s, do: reboot_meter, for: 1.808s}
