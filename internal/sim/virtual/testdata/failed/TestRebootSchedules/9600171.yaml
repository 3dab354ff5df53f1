name: reboots-9600171
seed: 9600171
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
  points: [[0s, 50.0], [10s, 50.0], [10.5s, 49.75], [12s, 49.75], [12.5s, 50.0], [30s, 50.0], [30.5s, 49.6], [32s, 49.6], [32.5s, 50.0], [50s, 50.0], [50.5s, 49.6], [52s, 49.6], [52.5s, 50.0], [1m10s, 50.0], [1m10.5s, 49.75], [1m16s, 49.75], [1m16.5s, 50.0]]
faults:
  - {at: 16.891s, do: clock, node: [3, 4], by: 20s, for: 2s}
  - {at: 28.272s, do: clock, node: [0, 1, 2], by: -20s, for: 37s}
  - {at: 1m10.141s, do: clock, node: all, by: -8s, for: 16s}
  - {at: 2.277s, do: kill, node: [0, 1, 2], for: 2s}
  - {at: 47.354s, do: kill, node: [0, 1, 2], for: 2s}
  - {at: 50.567s, do: kill, node: [3, 4], for: 2s}
  - {at: 1m4.652s, do: kill, node: all, for: 3s}
  - {at: 12.364s, do: meter, by: 40s, for: 1s}
  - {at: 3.856s, do: cut_region, region: north, for: 14s}
  - {at: 1m12.228s, do: cut_region, region: north, for: 14s}
  - {at: 19.823s, do: reboot_devices, share: 0.5, for: 7s}
  - {at: 32s, do: reboot_devices, share: 0.5, for: 3s}
  - {at: 44.222s, do: reboot_devices, share: 0.5, for: 3s}
  - {at: 48.5s, do: reboot_devices, share: 0.5, for: 5s}
  - {at: 1m14.885s, do: reboot_devices, share: 0.5, for: 6s}
  - {at: 53.4s, do: reboot_meter, for: 16.988s}
