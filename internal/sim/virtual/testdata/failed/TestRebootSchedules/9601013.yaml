name: reboots-9601013
seed: 9601013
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
  points: [[0s, 50.0], [10s, 50.0], [10.5s, 49.75], [12s, 49.75], [12.5s, 50.0], [30s, 50.0], [30.5s, 49.75], [36s, 49.75], [36.5s, 50.0], [50s, 50.0], [50.5s, 49.6], [56s, 49.6], [56.5s, 50.0], [1m10s, 50.0], [1m10.5s, 49.6], [1m12s, 49.6], [1m12.5s, 50.0]]
faults:
  - {at: 19.168s, do: clock, node: [0, 1, 2], by: -20s, for: 46s}
  - {at: 12.051s, do: kill, node: all, for: 1s}
  - {at: 20.115s, do: kill, node: all, for: 3s}
  - {at: 1m7.779s, do: kill, node: all, for: 1s}
  - {at: 58.058s, do: meter, by: -20s, for: 9s}
  - {at: 59.497s, do: cut_region, region: north, for: 27s}
  - {at: 13.625s, do: reboot_devices, share: 0.5, for: 4s}
  - {at: 32.826s, do: reboot_devices, share: 0.5, for: 1s}
  - {at: 40.754s, do: reboot_devices, share: 0.5, for: 1s}
  - {at: 48.401s, do: reboot_devices, share: 0.5, for: 4s}
  - {at: 53.78s, do: reboot_devices, share: 0.5, for: 3s}
  - {at: 1m12.33s, do: reboot_devices, share: 0.5, for: 6s}
  - {at: 1m5.175s, do: reboot_meter, for: 1.661s}
