name: reboots-4200029
seed: 4200029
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
  points: [[0s, 50.0], [10s, 50.0], [10.5s, 49.6], [16s, 49.6], [16.5s, 50.0], [30s, 50.0], [30.5s, 49.75], [36s, 49.75], [36.5s, 50.0], [50s, 50.0], [50.5s, 49.6], [56s, 49.6], [56.5s, 50.0], [1m10s, 50.0], [1m10.5s, 49.6], [1m16s, 49.6], [1m16.5s, 50.0]]
faults:
  - {at: 20.003s, do: clock, node: [0, 1, 2], by: 24h0m0s, for: 11s}
  - {at: 54.251s, do: clock, node: all, by: -40s, for: 32s}
  - {at: 31.592s, do: kill, node: [0, 1, 2], for: 1s}
  - {at: 47.617s, do: kill, node: [0, 1, 2], for: 2s}
  - {at: 1m20.874s, do: kill, node: all, for: 1s}
  - {at: 1m1.158s, do: meter, by: 20s, for: 6s}
  - {at: 53.402s, do: cut_region, region: north, for: 33s}
  - {at: 24.092s, do: reboot_devices, share: 0.5, for: 3s}
  - {at: 41s, do: reboot_devices, share: 0.5, for: 8s}
  - {at: 51.389s, do: reboot_devices, share: 0.5, for: 6s}
  - {at: 1m1.301s, do: reboot_devices, share: 0.5, for: 7s}
  - {at: 1m19.646s, do: reboot_devices, share: 0.5, for: 7s}
  - {at: 15.957s, do: reboot_meter, for: 21.879s}
  - {at: 1m19.093s, do: reboot_meter, for: 6.907s}
