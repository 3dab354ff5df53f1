name: reboots-9600050
seed: 9600050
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
  points: [[0s, 50.0], [10s, 50.0], [10.5s, 49.75], [12s, 49.75], [12.5s, 50.0], [30s, 50.0], [30.5s, 49.75], [36s, 49.75], [36.5s, 50.0], [50s, 50.0], [50.5s, 49.75], [56s, 49.75], [56.5s, 50.0], [1m10s, 50.0], [1m10.5s, 49.6], [1m12s, 49.6], [1m12.5s, 50.0]]
faults:
  - {at: 21.013s, do: clock, node: [3, 4], by: -40s, for: 38s}
  - {at: 1m18.705s, do: clock, node: [3, 4], by: 20s, for: 8s}
  - {at: 46.144s, do: kill, node: [0, 1, 2], for: 3s}
  - {at: 50.187s, do: kill, node: all, for: 2s}
  - {at: 58.198s, do: kill, node: all, for: 1s}
  - {at: 32.539s, do: cut_region, region: north, for: 54s}
  - {at: 16.665s, do: reboot_devices, share: 0.5, for: 3s}
  - {at: 35.283s, do: reboot_devices, share: 0.5, for: 1s}
  - {at: 38.155s, do: reboot_devices, share: 0.5, for: 7s}
  - {at: 59.047s, do: reboot_devices, share: 0.5, for: 2s}
  - {at: 1m12.118s, do: reboot_devices, share: 0.5, for: 3s}
  - {at: 24.998s, do: reboot_meter, for: 9.157s}
  - {at: 44.954s, do: reboot_meter, for: 1.528s}
  - {at: 49.54s, do: reboot_meter, for: 18.981s}
