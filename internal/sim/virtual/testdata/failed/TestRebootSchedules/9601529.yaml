name: reboots-9601529
seed: 9601529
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
  points: [[0s, 50.0], [10s, 50.0], [10.5s, 49.6], [16s, 49.6], [16.5s, 50.0], [30s, 50.0], [30.5s, 49.75], [32s, 49.75], [32.5s, 50.0], [50s, 50.0], [50.5s, 49.6], [56s, 49.6], [56.5s, 50.0], [1m10s, 50.0], [1m10.5s, 49.75], [1m16s, 49.75], [1m16.5s, 50.0]]
faults:
  - {at: 3.611s, do: clock, node: [0, 1, 2], by: -24h0m0s, for: 38s}
  - {at: 42.391s, do: clock, node: all, by: 20s, for: 31s}
  - {at: 9.836s, do: kill, node: [0, 1, 2], for: 3s}
  - {at: 53.571s, do: kill, node: [3, 4], for: 2s}
  - {at: 56.1s, do: kill, node: all, for: 2s}
  - {at: 1m17.899s, do: kill, node: [3, 4], for: 1s}
  - {at: 740ms, do: meter, for: 36s}
  - {at: 14.085s, do: cut_region, region: north, for: 53s}
  - {at: 1m22.194s, do: cut_region, region: north, for: 4s}
  - {at: 8.518s, do: reboot_devices, share: 0.5, for: 4s}
  - {at: 33.7s, do: reboot_devices, share: 0.5, for: 6s}
  - {at: 1m1.088s, do: reboot_devices, share: 0.5, for: 5s}
  - {at: 1m23.222s, do: reboot_devices, share: 0.5, for: 3s}
  - {at: 42.816s, do: reboot_meter, for: 1.947s}
