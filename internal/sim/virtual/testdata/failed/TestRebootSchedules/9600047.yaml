name: reboots-9600047
seed: 9600047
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
  points: [[0s, 50.0], [10s, 50.0], [10.5s, 49.6], [16s, 49.6], [16.5s, 50.0], [30s, 50.0], [30.5s, 49.6], [36s, 49.6], [36.5s, 50.0], [50s, 50.0], [50.5s, 49.6], [56s, 49.6], [56.5s, 50.0], [1m10s, 50.0], [1m10.5s, 49.6], [1m16s, 49.6], [1m16.5s, 50.0]]
faults:
  - {at: 20.401s, do: clock, node: all, by: -20s, for: 42s}
  - {at: 1m9.426s, do: clock, node: all, by: 40s, for: 17s}
  - {at: 43.74s, do: kill, node: [3, 4], for: 1s}
  - {at: 1m5.646s, do: kill, node: all, for: 3s}
  - {at: 8.385s, do: meter, by: 20s, for: 27s}
  - {at: 33.791s, do: cut_region, region: north, for: 3s}
  - {at: 1m4.778s, do: cut_region, region: north, for: 22s}
  - {at: 120ms, do: reboot_devices, share: 0.5, for: 6s}
  - {at: 23.433s, do: reboot_devices, share: 0.5, for: 3s}
  - {at: 32.271s, do: reboot_devices, share: 0.5, for: 7s}
  - {at: 47.896s, do: reboot_devices, share: 0.5, for: 8s}
  - {at: 58.166s, do: reboot_devices, share: 0.5, for: 4s}
  - {at: 1m20.029s, do: reboot_devices, share: 0.5, for: 6s}
  - {at: 4.726s, do: reboot_meter, for: 1.915s}
  - {at: 58.161s, do: reboot_meter, for: 13.888s}
