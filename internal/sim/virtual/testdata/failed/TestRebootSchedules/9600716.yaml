name: reboots-9600716
seed: 9600716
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
  points: [[0s, 50.0], [10s, 50.0], [10.5s, 49.6], [12s, 49.6], [12.5s, 50.0], [30s, 50.0], [30.5s, 49.6], [36s, 49.6], [36.5s, 50.0], [50s, 50.0], [50.5s, 49.75], [56s, 49.75], [56.5s, 50.0], [1m10s, 50.0], [1m10.5s, 49.75], [1m16s, 49.75], [1m16.5s, 50.0]]
faults:
  - {at: 14.435s, do: clock, node: [0, 1, 2], by: -20s, for: 33s}
  - {at: 51.387s, do: clock, node: [0, 1, 2], by: -3s, for: 35s}
  - {at: 13.84s, do: kill, node: all, for: 3s}
  - {at: 26.274s, do: kill, node: all, for: 1s}
  - {at: 59.255s, do: kill, node: all, for: 1s}
  - {at: 1m10.454s, do: meter, by: -20s, for: 14s}
  - {at: 59.845s, do: cut_region, region: north, for: 27s}
  - {at: 6.329s, do: reboot_devices, share: 0.5, for: 5s}
  - {at: 22.153s, do: reboot_devices, share: 0.5, for: 8s}
  - {at: 53.564s, do: reboot_devices, share: 0.5, for: 8s}
  - {at: 1m4.142s, do: reboot_devices, share: 0.5, for: 5s}
  - {at: 1m14.866s, do: reboot_devices, share: 0.5, for: 8s}
  - {at: 30.922s, do: reboot_meter, for: 45ms}
  - {at: 47.187s, do: reboot_meter, for: 23.226s}
