name: reboots-9600736
seed: 9600736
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
  points: [[0s, 50.0], [10s, 50.0], [10.5s, 49.75], [16s, 49.75], [16.5s, 50.0], [30s, 50.0], [30.5s, 49.6], [36s, 49.6], [36.5s, 50.0], [50s, 50.0], [50.5s, 49.75], [52s, 49.75], [52.5s, 50.0], [1m10s, 50.0], [1m10.5s, 49.6], [1m12s, 49.6], [1m12.5s, 50.0]]
faults:
  - {at: 24.228s, do: clock, node: [3, 4], by: 20s, for: 43s}
  - {at: 35.429s, do: kill, node: [0, 1, 2], for: 3s}
  - {at: 54.297s, do: kill, node: all, for: 1s}
  - {at: 1m3.584s, do: kill, node: [3, 4], for: 1s}
  - {at: 1m7.395s, do: kill, node: [0, 1, 2], for: 3s}
  - {at: 1m16.18s, do: kill, node: [3, 4], for: 3s}
  - {at: 15.366s, do: meter, for: 8s}
  - {at: 4.125s, do: cut_region, region: north, for: 37s}
  - {at: 8.282s, do: reboot_devices, share: 0.5, for: 1s}
  - {at: 22.141s, do: reboot_devices, share: 0.5, for: 3s}
  - {at: 44.404s, do: reboot_devices, share: 0.5, for: 8s}
  - {at: 56.13s, do: reboot_devices, share: 0.5, for: 6s}
  - {at: 1m19.591s, do: reboot_devices, share: 0.5, for: 5s}
  - {at: 23.242s, do: reboot_meter, for: 947ms}
  - {at: 26.635s, do: reboot_meter, for: 26.237s}
