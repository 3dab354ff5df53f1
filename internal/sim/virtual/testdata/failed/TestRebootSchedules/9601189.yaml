name: reboots-9601189
seed: 9601189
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
  points: [[0s, 50.0], [10s, 50.0], [10.5s, 49.6], [12s, 49.6], [12.5s, 50.0], [30s, 50.0], [30.5s, 49.6], [36s, 49.6], [36.5s, 50.0], [50s, 50.0], [50.5s, 49.75], [52s, 49.75], [52.5s, 50.0], [1m10s, 50.0], [1m10.5s, 49.75], [1m16s, 49.75], [1m16.5s, 50.0]]
faults:
  - {at: 5.104s, do: clock, node: [0, 1, 2], by: 8s, for: 39s}
  - {at: 57.866s, do: clock, node: all, by: -8s, for: 19s}
  - {at: 1m22.164s, do: clock, node: [3, 4], by: 20s, for: 4s}
  - {at: 18.066s, do: kill, node: all, for: 2s}
  - {at: 58.551s, do: kill, node: [3, 4], for: 1s}
  - {at: 23.459s, do: cut_region, region: north, for: 59s}
  - {at: 6.451s, do: reboot_devices, share: 0.5, for: 3s}
  - {at: 20.343s, do: reboot_devices, share: 0.5, for: 1s}
  - {at: 26.385s, do: reboot_devices, share: 0.5, for: 4s}
  - {at: 47.138s, do: reboot_devices, share: 0.5, for: 2s}
  - {at: 1m7.779s, do: reboot_devices, share: 0.5, for: 1s}
  - {at: 24.396s, do: reboot_meter, for: 25.824s}
  - {at: 58.277s, do: reboot_meter, for: 1.148s}
  - {at: 1m10.38s, do: reboot_meter, for: 755ms}
  - {at: 1m17.217s, do: reboot_meter, for: 1.802s}
