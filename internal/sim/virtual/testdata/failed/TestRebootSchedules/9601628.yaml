name: reboots-9601628
seed: 9601628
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
  points: [[0s, 50.0], [10s, 50.0], [10.5s, 49.75], [16s, 49.75], [16.5s, 50.0], [30s, 50.0], [30.5s, 49.75], [32s, 49.75], [32.5s, 50.0], [50s, 50.0], [50.5s, 49.75], [52s, 49.75], [52.5s, 50.0], [1m10s, 50.0], [1m10.5s, 49.75], [1m12s, 49.75], [1m12.5s, 50.0]]
faults:
  - {at: 2.504s, do: clock, node: all, by: -40s, for: 6s}
  - {at: 12.879s, do: clock, node: [0, 1, 2], by: 20s, for: 3s}
  - {at: 37.188s, do: clock, node: [3, 4], by: -40s, for: 43s}
  - {at: 1m24.754s, do: clock, node: [3, 4], by: 20s, for: 1s}
  - {at: 31.879s, do: kill, node: [0, 1, 2], for: 1s}
  - {at: 1m5.548s, do: kill, node: [3, 4], for: 2s}
  - {at: 1m10.198s, do: kill, node: [0, 1, 2], for: 1s}
  - {at: 1m18.389s, do: meter, by: 20s, for: 8s}
  - {at: 46.412s, do: cut_region, region: north, for: 40s}
  - {at: 8.558s, do: reboot_devices, share: 0.5, for: 4s}
  - {at: 32.415s, do: reboot_devices, share: 0.5, for: 2s}
  - {at: 37.17s, do: reboot_devices, share: 0.5, for: 8s}
  - {at: 1m0.504s, do: reboot_devices, share: 0.5, for: 3s}
  - {at: 1m7.336s, do: reboot_devices, share: 0.5, for: 1s}
  - {at: 39.908s, do: reboot_meter, for: 12.488s}
  - {at: 1m0.086s, do: reboot_meter, for: 10.305s}
