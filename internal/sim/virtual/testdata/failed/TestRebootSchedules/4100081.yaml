name: reboots-4100081
seed: 4100081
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
  points: [[0s, 50.0], [10s, 50.0], [10.5s, 49.6], [12s, 49.6], [12.5s, 50.0], [30s, 50.0], [30.5s, 49.75], [36s, 49.75], [36.5s, 50.0], [50s, 50.0], [50.5s, 49.75], [56s, 49.75], [56.5s, 50.0], [1m10s, 50.0], [1m10.5s, 49.6], [1m12s, 49.6], [1m12.5s, 50.0]]
faults:
  - {at: 21.177s, do: clock, node: [3, 4], by: 24h0m0s, for: 8s}
  - {at: 44.884s, do: clock, node: [3, 4], by: 20s, for: 42s}
  - {at: 9.49s, do: kill, node: [3, 4], for: 2s}
  - {at: 52.751s, do: kill, node: [0, 1, 2], for: 1s}
  - {at: 1m3.87s, do: kill, node: all, for: 2s}
  - {at: 17.312s, do: meter, for: 30s}
  - {at: 58.035s, do: meter, for: 9s}
  - {at: 42.887s, do: cut_region, region: north, for: 44s}
  - {at: 6.128s, do: reboot_devices, share: 0.5, for: 3s}
  - {at: 11.26s, do: reboot_devices, share: 0.5, for: 7s}
  - {at: 24.87s, do: reboot_devices, share: 0.5, for: 6s}
  - {at: 43.749s, do: reboot_devices, share: 0.5, for: 6s}
  - {at: 1m8.881s, do: reboot_devices, share: 0.5, for: 1s}
  - {at: 1m11.314s, do: reboot_devices, share: 0.5, for: 8s}
  - {at: 17.452s, do: reboot_meter, for: 1.862s}
  - {at: 1m6.138s, do: reboot_meter, for: 19.862s}
