name: reboots-9600030
seed: 9600030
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
  points: [[0s, 50.0], [10s, 50.0], [10.5s, 49.75], [12s, 49.75], [12.5s, 50.0], [30s, 50.0], [30.5s, 49.6], [32s, 49.6], [32.5s, 50.0], [50s, 50.0], [50.5s, 49.75], [56s, 49.75], [56.5s, 50.0], [1m10s, 50.0], [1m10.5s, 49.6], [1m16s, 49.6], [1m16.5s, 50.0]]
faults:
  - {at: 20.554s, do: clock, node: all, by: -20s, for: 22s}
  - {at: 43.6s, do: clock, node: all, by: 20s, for: 35s}
  - {at: 14.742s, do: kill, node: [0, 1, 2], for: 2s}
  - {at: 22.683s, do: kill, node: all, for: 3s}
  - {at: 1m4.502s, do: kill, node: all, for: 3s}
  - {at: 1m24.023s, do: kill, node: all, for: 2s}
  - {at: 1m4.873s, do: meter, for: 22s}
  - {at: 46.896s, do: cut_region, region: north, for: 12s}
  - {at: 8.351s, do: reboot_devices, share: 0.5, for: 5s}
  - {at: 22.643s, do: reboot_devices, share: 0.5, for: 4s}
  - {at: 46.775s, do: reboot_devices, share: 0.5, for: 7s}
  - {at: 1m10.138s, do: reboot_devices, share: 0.5, for: 5s}
  - {at: 1m18.2s, do: reboot_devices, share: 0.5, for: 5s}
  - {at: 41.712s, do: reboot_meter, for: 1.608s}
  - {at: 1m24.626s, do: reboot_meter, for: 1.374s}
