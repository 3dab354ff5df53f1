name: reboots-9601068
seed: 9601068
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
  points: [[0s, 50.0], [10s, 50.0], [10.5s, 49.75], [16s, 49.75], [16.5s, 50.0], [30s, 50.0], [30.5s, 49.75], [32s, 49.75], [32.5s, 50.0], [50s, 50.0], [50.5s, 49.75], [56s, 49.75], [56.5s, 50.0], [1m10s, 50.0], [1m10.5s, 49.6], [1m16s, 49.6], [1m16.5s, 50.0]]
faults:
  - {at: 4.288s, do: clock, node: all, by: 3s, for: 9s}
  - {at: 14.353s, do: clock, node: all, by: 8s, for: 28s}
  - {at: 48.862s, do: clock, node: all, by: 20s, for: 38s}
  - {at: 5.371s, do: kill, node: all, for: 2s}
  - {at: 49.515s, do: kill, node: all, for: 3s}
  - {at: 49.309s, do: meter, for: 23s}
  - {at: 2.629s, do: cut_region, region: north, for: 5s}
  - {at: 1m3.802s, do: cut_region, region: north, for: 23s}
  - {at: 13.784s, do: reboot_devices, share: 0.5, for: 7s}
  - {at: 28.504s, do: reboot_devices, share: 0.5, for: 3s}
  - {at: 51.181s, do: reboot_devices, share: 0.5, for: 7s}
  - {at: 1m12.397s, do: reboot_devices, share: 0.5, for: 8s}
  - {at: 1m24.493s, do: reboot_meter, for: 1.507s}
