name: reboots-9600153
seed: 9600153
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
  points: [[0s, 50.0], [10s, 50.0], [10.5s, 49.75], [16s, 49.75], [16.5s, 50.0], [30s, 50.0], [30.5s, 49.6], [32s, 49.6], [32.5s, 50.0], [50s, 50.0], [50.5s, 49.6], [56s, 49.6], [56.5s, 50.0], [1m10s, 50.0], [1m10.5s, 49.6], [1m16s, 49.6], [1m16.5s, 50.0]]
faults:
  - {at: 3.161s, do: clock, node: all, by: 40s, for: 17s}
  - {at: 26.237s, do: clock, node: [3, 4], by: 20s, for: 24s}
  - {at: 55.049s, do: clock, node: [0, 1, 2], by: -20s, for: 25s}
  - {at: 4.77s, do: kill, node: [3, 4], for: 1s}
  - {at: 44.084s, do: kill, node: all, for: 2s}
  - {at: 1m19.129s, do: kill, node: [0, 1, 2], for: 3s}
  - {at: 27.736s, do: meter, by: -20s, for: 8s}
  - {at: 57.008s, do: meter, for: 15s}
  - {at: 47.81s, do: cut_region, region: north, for: 37s}
  - {at: 14.171s, do: reboot_devices, share: 0.5, for: 2s}
  - {at: 38.537s, do: reboot_devices, share: 0.5, for: 7s}
  - {at: 51.23s, do: reboot_devices, share: 0.5, for: 1s}
  - {at: 1m8.601s, do: reboot_devices, share: 0.5, for: 1s}
  - {at: 1m19.671s, do: reboot_devices, share: 0.5, for: 7s}
  - {at: 32.76s, do: reboot_meter, for: 23.176s}
