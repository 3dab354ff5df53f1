name: reboots-9600198
seed: 9600198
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
  points: [[0s, 50.0], [10s, 50.0], [10.5s, 49.6], [16s, 49.6], [16.5s, 50.0], [30s, 50.0], [30.5s, 49.75], [32s, 49.75], [32.5s, 50.0], [50s, 50.0], [50.5s, 49.6], [52s, 49.6], [52.5s, 50.0], [1m10s, 50.0], [1m10.5s, 49.6], [1m16s, 49.6], [1m16.5s, 50.0]]
faults:
  - {at: 20.134s, do: clock, node: [0, 1, 2], by: 40s, for: 23s}
  - {at: 45.225s, do: clock, node: all, by: 40s, for: 5s}
  - {at: 58.219s, do: clock, node: [0, 1, 2], by: -20s, for: 1s}
  - {at: 1m7.26s, do: clock, node: [0, 1, 2], by: 20s, for: 19s}
  - {at: 801ms, do: kill, node: [3, 4], for: 1s}
  - {at: 22.137s, do: kill, node: all, for: 3s}
  - {at: 1m8.717s, do: kill, node: [3, 4], for: 1s}
  - {at: 1m20.327s, do: kill, node: all, for: 1s}
  - {at: 39.759s, do: meter, for: 40s}
  - {at: 29.353s, do: cut_region, region: north, for: 21s}
  - {at: 1m13.522s, do: cut_region, region: north, for: 12s}
  - {at: 15.242s, do: reboot_devices, share: 0.5, for: 2s}
  - {at: 35.347s, do: reboot_devices, share: 0.5, for: 2s}
  - {at: 1m2.563s, do: reboot_devices, share: 0.5, for: 2s}
  - {at: 1m16.14s, do: reboot_devices, share: 0.5, for: 8s}
  - {at: 24.684s, do: reboot_meter, for: 22.643s}
