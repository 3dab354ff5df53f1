name: reboots-9600057
seed: 9600057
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
  points: [[0s, 50.0], [10s, 50.0], [10.5s, 49.75], [12s, 49.75], [12.5s, 50.0], [30s, 50.0], [30.5s, 49.6], [32s, 49.6], [32.5s, 50.0], [50s, 50.0], [50.5s, 49.6], [52s, 49.6], [52.5s, 50.0], [1m10s, 50.0], [1m10.5s, 49.6], [1m12s, 49.6], [1m12.5s, 50.0]]
faults:
  - {at: 7.869s, do: clock, node: all, by: -20s, for: 46s}
  - {at: 1m10.784s, do: clock, node: [3, 4], by: -40s, for: 16s}
  - {at: 49.816s, do: kill, node: [3, 4], for: 1s}
  - {at: 1m11.376s, do: kill, node: all, for: 1s}
  - {at: 1m19.559s, do: kill, node: [0, 1, 2], for: 3s}
  - {at: 1m0.488s, do: meter, by: 8s, for: 10s}
  - {at: 48.046s, do: cut_region, region: north, for: 38s}
  - {at: 11.704s, do: reboot_devices, share: 0.5, for: 2s}
  - {at: 22.155s, do: reboot_devices, share: 0.5, for: 3s}
  - {at: 26.029s, do: reboot_devices, share: 0.5, for: 3s}
  - {at: 51.867s, do: reboot_devices, share: 0.5, for: 4s}
  - {at: 1m4.194s, do: reboot_devices, share: 0.5, for: 2s}
  - {at: 49.269s, do: reboot_meter, for: 14.7s}
