name: reboots-9600164
seed: 9600164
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
  points: [[0s, 50.0], [10s, 50.0], [10.5s, 49.6], [12s, 49.6], [12.5s, 50.0], [30s, 50.0], [30.5s, 49.75], [36s, 49.75], [36.5s, 50.0], [50s, 50.0], [50.5s, 49.6], [56s, 49.6], [56.5s, 50.0], [1m10s, 50.0], [1m10.5s, 49.6], [1m16s, 49.6], [1m16.5s, 50.0]]
faults:
  - {at: 14.057s, do: clock, node: [3, 4], by: 24h0m0s, for: 42s}
  - {at: 1m9.312s, do: clock, node: [0, 1, 2], by: 8s, for: 15s}
  - {at: 42.176s, do: kill, node: all, for: 2s}
  - {at: 1m14.098s, do: meter, by: -20s, for: 12s}
  - {at: 44.395s, do: cut_region, region: north, for: 39s}
  - {at: 11.179s, do: reboot_devices, share: 0.5, for: 4s}
  - {at: 39.253s, do: reboot_devices, share: 0.5, for: 4s}
  - {at: 45.322s, do: reboot_devices, share: 0.5, for: 3s}
  - {at: 1m7.169s, do: reboot_devices, share: 0.5, for: 4s}
  - {at: 26.78s, do: reboot_meter, for: 28.278s}
