name: reboots-9600024
seed: 9600024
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
  points: [[0s, 50.0], [10s, 50.0], [10.5s, 49.6], [12s, 49.6], [12.5s, 50.0], [30s, 50.0], [30.5s, 49.75], [36s, 49.75], [36.5s, 50.0], [50s, 50.0], [50.5s, 49.75], [56s, 49.75], [56.5s, 50.0], [1m10s, 50.0], [1m10.5s, 49.6], [1m16s, 49.6], [1m16.5s, 50.0]]
faults:
  - {at: 4.236s, do: clock, node: all, by: 40s, for: 38s}
  - {at: 58.066s, do: clock, node: all, by: 8s, for: 28s}
  - {at: 48.781s, do: kill, node: all, for: 3s}
  - {at: 1m9.648s, do: kill, node: [3, 4], for: 2s}
  - {at: 44.604s, do: meter, for: 31s}
  - {at: 16.141s, do: cut_region, region: north, for: 42s}
  - {at: 13.841s, do: reboot_devices, share: 0.5, for: 3s}
  - {at: 31.18s, do: reboot_devices, share: 0.5, for: 4s}
  - {at: 53.069s, do: reboot_devices, share: 0.5, for: 1s}
  - {at: 1m8.399s, do: reboot_devices, share: 0.5, for: 3s}
  - {at: 1m10.478s, do: reboot_meter, for: 1.4s}
