name: reboots-5200016
seed: 5200016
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
  points: [[0s, 50.0], [10s, 50.0], [10.5s, 49.75], [16s, 49.75], [16.5s, 50.0], [30s, 50.0], [30.5s, 49.75], [36s, 49.75], [36.5s, 50.0], [50s, 50.0], [50.5s, 49.75], [52s, 49.75], [52.5s, 50.0], [1m10s, 50.0], [1m10.5s, 49.6], [1m12s, 49.6], [1m12.5s, 50.0]]
faults:
  - {at: 22.157s, do: clock, node: [0, 1, 2], by: -20s, for: 22s}
  - {at: 1m7.65s, do: clock, node: all, by: 24h0m0s, for: 19s}
  - {at: 45.579s, do: kill, node: all, for: 3s}
  - {at: 1m11.095s, do: kill, node: all, for: 1s}
  - {at: 1m15.685s, do: kill, node: all, for: 1s}
  - {at: 46.577s, do: meter, for: 39s}
  - {at: 11.849s, do: cut_region, region: north, for: 7s}
  - {at: 32.857s, do: cut_region, region: north, for: 54s}
  - {at: 1.864s, do: reboot_devices, share: 0.5, for: 1s}
  - {at: 6.461s, do: reboot_devices, share: 0.5, for: 2s}
  - {at: 29.508s, do: reboot_devices, share: 0.5, for: 4s}
  - {at: 43.725s, do: reboot_devices, share: 0.5, for: 7s}
  - {at: 1m13.818s, do: reboot_devices, share: 0.5, for: 2s}
  - {at: 53.792s, do: reboot_meter, for: 21.062s}
