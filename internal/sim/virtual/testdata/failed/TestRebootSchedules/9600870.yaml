name: reboots-9600870
seed: 9600870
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
  points: [[0s, 50.0], [10s, 50.0], [10.5s, 49.75], [12s, 49.75], [12.5s, 50.0], [30s, 50.0], [30.5s, 49.75], [36s, 49.75], [36.5s, 50.0], [50s, 50.0], [50.5s, 49.6], [56s, 49.6], [56.5s, 50.0], [1m10s, 50.0], [1m10.5s, 49.6], [1m16s, 49.6], [1m16.5s, 50.0]]
faults:
  - {at: 5.577s, do: clock, node: all, by: 3s, for: 37s}
  - {at: 48.716s, do: clock, node: all, by: -20s, for: 24s}
  - {at: 1m17.625s, do: clock, node: [0, 1, 2], by: 40s, for: 9s}
  - {at: 2.617s, do: kill, node: all, for: 2s}
  - {at: 15.872s, do: kill, node: all, for: 2s}
  - {at: 1m2.009s, do: kill, node: [3, 4], for: 1s}
  - {at: 1m7.556s, do: kill, node: [3, 4], for: 1s}
  - {at: 1m18.69s, do: kill, node: all, for: 3s}
  - {at: 1m23.683s, do: kill, node: all, for: 1s}
  - {at: 47.641s, do: meter, by: -20s, for: 13s}
  - {at: 5.465s, do: cut_region, region: north, for: 32s}
  - {at: 44.155s, do: cut_region, region: north, for: 5s}
  - {at: 1m13.154s, do: cut_region, region: north, for: 2s}
  - {at: 13.226s, do: reboot_devices, share: 0.5, for: 1s}
  - {at: 25.691s, do: reboot_devices, share: 0.5, for: 5s}
  - {at: 37.048s, do: reboot_devices, share: 0.5, for: 6s}
  - {at: 47.842s, do: reboot_devices, share: 0.5, for: 1s}
  - {at: 1m11.279s, do: reboot_devices, share: 0.5, for: 8s}
  - {at: 1m23.682s, do: reboot_devices, share: 0.5, for: 1s}
  - {at: 1m13.673s, do: reboot_meter, for: 9.843s}
