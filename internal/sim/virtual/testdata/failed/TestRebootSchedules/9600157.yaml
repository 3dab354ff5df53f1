name: reboots-9600157
seed: 9600157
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
  points: [[0s, 50.0], [10s, 50.0], [10.5s, 49.75], [12s, 49.75], [12.5s, 50.0], [30s, 50.0], [30.5s, 49.6], [36s, 49.6], [36.5s, 50.0], [50s, 50.0], [50.5s, 49.75], [56s, 49.75], [56.5s, 50.0], [1m10s, 50.0], [1m10.5s, 49.6], [1m12s, 49.6], [1m12.5s, 50.0]]
faults:
  - {at: 9.023s, do: clock, node: [3, 4], by: 3s, for: 15s}
  - {at: 29.662s, do: clock, node: all, by: -40s, for: 39s}
  - {at: 1m23.718s, do: clock, node: [3, 4], by: 40s, for: 3s}
  - {at: 37.098s, do: kill, node: all, for: 3s}
  - {at: 1m7.376s, do: kill, node: [0, 1, 2], for: 2s}
  - {at: 13.016s, do: meter, by: -40s, for: 30s}
  - {at: 15.537s, do: cut_region, region: north, for: 9s}
  - {at: 39.467s, do: cut_region, region: north, for: 37s}
  - {at: 21.288s, do: reboot_devices, share: 0.5, for: 8s}
  - {at: 53.776s, do: reboot_devices, share: 0.5, for: 6s}
  - {at: 1m23.646s, do: reboot_devices, share: 0.5, for: 2s}
  - {at: 55.914s, do: reboot_meter, for: 1.704s}
