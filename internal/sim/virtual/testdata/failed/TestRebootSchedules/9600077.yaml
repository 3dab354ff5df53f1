name: reboots-9600077
seed: 9600077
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
  points: [[0s, 50.0], [10s, 50.0], [10.5s, 49.6], [16s, 49.6], [16.5s, 50.0], [30s, 50.0], [30.5s, 49.6], [36s, 49.6], [36.5s, 50.0], [50s, 50.0], [50.5s, 49.75], [56s, 49.75], [56.5s, 50.0], [1m10s, 50.0], [1m10.5s, 49.6], [1m16s, 49.6], [1m16.5s, 50.0]]
faults:
  - {at: 14.826s, do: clock, node: all, by: -20s, for: 17s}
  - {at: 41.213s, do: clock, node: all, by: 3s, for: 38s}
  - {at: 12.78s, do: kill, node: all, for: 2s}
  - {at: 55.082s, do: kill, node: [3, 4], for: 2s}
  - {at: 1m11.149s, do: kill, node: [0, 1, 2], for: 1s}
  - {at: 15.053s, do: meter, by: 20s, for: 31s}
  - {at: 3.324s, do: cut_region, region: north, for: 28s}
  - {at: 6.843s, do: reboot_devices, share: 0.5, for: 2s}
  - {at: 12.775s, do: reboot_devices, share: 0.5, for: 4s}
  - {at: 34.435s, do: reboot_devices, share: 0.5, for: 4s}
  - {at: 1m0.672s, do: reboot_devices, share: 0.5, for: 3s}
  - {at: 1m21.015s, do: reboot_devices, share: 0.5, for: 4s}
  - {at: 10.576s, do: reboot_meter, for: 1.361s}
  - {at: 1m10.931s, do: reboot_meter, for: 1.214s}
