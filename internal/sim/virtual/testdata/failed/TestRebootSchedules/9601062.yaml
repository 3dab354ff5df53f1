name: reboots-9601062
seed: 9601062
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
  points: [[0s, 50.0], [10s, 50.0], [10.5s, 49.75], [12s, 49.75], [12.5s, 50.0], [30s, 50.0], [30.5s, 49.6], [36s, 49.6], [36.5s, 50.0], [50s, 50.0], [50.5s, 49.6], [56s, 49.6], [56.5s, 50.0], [1m10s, 50.0], [1m10.5s, 49.6], [1m12s, 49.6], [1m12.5s, 50.0]]
faults:
  - {at: 18.484s, do: clock, node: all, by: -20s, for: 1s}
  - {at: 35.122s, do: clock, node: all, by: 20s, for: 31s}
  - {at: 1m14.128s, do: clock, node: all, by: 40s, for: 12s}
  - {at: 18.137s, do: kill, node: all, for: 3s}
  - {at: 53.233s, do: kill, node: [3, 4], for: 1s}
  - {at: 1m18.199s, do: kill, node: all, for: 1s}
  - {at: 14.806s, do: cut_region, region: north, for: 56s}
  - {at: 1m19.49s, do: cut_region, region: north, for: 7s}
  - {at: 20.095s, do: reboot_devices, share: 0.5, for: 6s}
  - {at: 46.81s, do: reboot_devices, share: 0.5, for: 4s}
  - {at: 56.243s, do: reboot_devices, share: 0.5, for: 1s}
  - {at: 1m9.462s, do: reboot_devices, share: 0.5, for: 8s}
  - {at: 1m17.591s, do: reboot_meter, for: 1.523s}
