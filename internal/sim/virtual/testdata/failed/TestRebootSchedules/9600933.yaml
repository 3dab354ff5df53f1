name: reboots-9600933
seed: 9600933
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
  points: [[0s, 50.0], [10s, 50.0], [10.5s, 49.6], [16s, 49.6], [16.5s, 50.0], [30s, 50.0], [30.5s, 49.6], [36s, 49.6], [36.5s, 50.0], [50s, 50.0], [50.5s, 49.6], [52s, 49.6], [52.5s, 50.0], [1m10s, 50.0], [1m10.5s, 49.6], [1m16s, 49.6], [1m16.5s, 50.0]]
faults:
  - {at: 5.483s, do: clock, node: all, by: -3s, for: 30s}
  - {at: 51.177s, do: clock, node: [3, 4], by: 24h0m0s, for: 25s}
  - {at: 23.115s, do: kill, node: all, for: 2s}
  - {at: 51.455s, do: kill, node: all, for: 3s}
  - {at: 59.471s, do: kill, node: [0, 1, 2], for: 1s}
  - {at: 1m3.513s, do: meter, by: 20s, for: 3s}
  - {at: 40.137s, do: cut_region, region: north, for: 1s}
  - {at: 1m7.86s, do: cut_region, region: north, for: 19s}
  - {at: 3.04s, do: reboot_devices, share: 0.5, for: 2s}
  - {at: 10.346s, do: reboot_devices, share: 0.5, for: 1s}
  - {at: 21.826s, do: reboot_devices, share: 0.5, for: 2s}
  - {at: 39.786s, do: reboot_devices, share: 0.5, for: 5s}
  - {at: 47.182s, do: reboot_devices, share: 0.5, for: 1s}
  - {at: 54.553s, do: reboot_devices, share: 0.5, for: 6s}
  - {at: 1m22.798s, do: reboot_devices, share: 0.5, for: 4s}
  - {at: 1m0.589s, do: reboot_meter, for: 311ms}
