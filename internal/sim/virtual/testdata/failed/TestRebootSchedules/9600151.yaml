name: reboots-9600151
seed: 9600151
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
  - {at: 13.489s, do: clock, node: all, by: -8s, for: 19s}
  - {at: 46.229s, do: clock, node: [3, 4], by: 8s, for: 40s}
  - {at: 24.226s, do: kill, node: all, for: 2s}
  - {at: 49.071s, do: kill, node: all, for: 3s}
  - {at: 1m3.334s, do: meter, by: 20s, for: 23s}
  - {at: 32.782s, do: cut_region, region: north, for: 34s}
  - {at: 1m10.836s, do: cut_region, region: north, for: 16s}
  - {at: 21.404s, do: reboot_devices, share: 0.5, for: 7s}
  - {at: 34.318s, do: reboot_devices, share: 0.5, for: 7s}
  - {at: 1m0.89s, do: reboot_devices, share: 0.5, for: 5s}
  - {at: 38.194s, do: reboot_meter, for: 7.108s}
