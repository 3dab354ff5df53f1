name: reboots-4100069
seed: 4100069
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
  points: [[0s, 50.0], [10s, 50.0], [10.5s, 49.6], [16s, 49.6], [16.5s, 50.0], [30s, 50.0], [30.5s, 49.6], [36s, 49.6], [36.5s, 50.0], [50s, 50.0], [50.5s, 49.6], [56s, 49.6], [56.5s, 50.0], [1m10s, 50.0], [1m10.5s, 49.6], [1m12s, 49.6], [1m12.5s, 50.0]]
faults:
  - {at: 19.303s, do: clock, node: all, by: -40s, for: 18s}
  - {at: 1m0.569s, do: clock, node: all, by: 3s, for: 7s}
  - {at: 1m9.719s, do: clock, node: all, by: -24h0m0s, for: 17s}
  - {at: 17.002s, do: kill, node: [0, 1, 2], for: 1s}
  - {at: 56.056s, do: kill, node: all, for: 2s}
  - {at: 28.403s, do: meter, by: 20s, for: 33s}
  - {at: 20.108s, do: cut_region, region: north, for: 1m6s}
  - {at: 23.866s, do: reboot_devices, share: 0.5, for: 7s}
  - {at: 54.396s, do: reboot_devices, share: 0.5, for: 1s}
  - {at: 1m17.717s, do: reboot_devices, share: 0.5, for: 6s}
  - {at: 1m5.588s, do: reboot_meter, for: 416ms}
