name: reboots-9600003
seed: 9600003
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
  points: [[0s, 50.0], [10s, 50.0], [10.5s, 49.75], [12s, 49.75], [12.5s, 50.0], [30s, 50.0], [30.5s, 49.6], [36s, 49.6], [36.5s, 50.0], [50s, 50.0], [50.5s, 49.6], [56s, 49.6], [56.5s, 50.0], [1m10s, 50.0], [1m10.5s, 49.6], [1m12s, 49.6], [1m12.5s, 50.0]]
faults:
  - {at: 20.49s, do: clock, node: all, by: 40s, for: 24s}
  - {at: 1m5.506s, do: clock, node: all, by: 20s, for: 21s}
  - {at: 31.273s, do: kill, node: [3, 4], for: 3s}
  - {at: 1m1.099s, do: kill, node: [0, 1, 2], for: 1s}
  - {at: 52.178s, do: meter, by: -8s, for: 34s}
  - {at: 560ms, do: cut_region, region: north, for: 18s}
  - {at: 1m18.622s, do: cut_region, region: north, for: 8s}
  - {at: 23.69s, do: reboot_devices, share: 0.5, for: 2s}
  - {at: 34.7s, do: reboot_devices, share: 0.5, for: 2s}
  - {at: 51.097s, do: reboot_devices, share: 0.5, for: 8s}
  - {at: 1m2.53s, do: reboot_devices, share: 0.5, for: 6s}
  - {at: 1m11.04s, do: reboot_devices, share: 0.5, for: 8s}
  - {at: 56.096s, do: reboot_meter, for: 516ms}
