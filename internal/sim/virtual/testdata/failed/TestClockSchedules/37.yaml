name: clocks-37
seed: 37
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
network: {rtt: 0s, rtt_p99: 0s, loss: 0.0, duplicate: 0.0}
frequency:
  points: [[0s, 50.0], [10s, 50.0], [10.5s, 49.75], [12s, 49.75], [12.5s, 50.0], [30s, 50.0], [30.5s, 49.75], [32s, 49.75], [32.5s, 50.0], [50s, 50.0], [50.5s, 49.6], [52s, 49.6], [52.5s, 50.0], [1m10s, 50.0], [1m10.5s, 49.75], [1m16s, 49.75], [1m16.5s, 50.0]]
faults:
  - {at: 16.114s, do: clock, node: all, by: 3s, for: 22s}
  - {at: 39.177s, do: clock, node: [0, 1, 2], by: -3s, for: 47s}
  - {at: 20.158s, do: kill, node: [3, 4], for: 1s}
  - {at: 28.59s, do: kill, node: all, for: 3s}
  - {at: 1m19.115s, do: kill, node: all, for: 1s}
  - {at: 1m24.023s, do: meter, for: 2s}
  - {at: 9.401s, do: cut_region, region: north, for: 42s}
  - {at: 21.253s, do: reboot_devices, share: 0.5, for: 3s}
  - {at: 39.26s, do: reboot_devices, share: 0.5, for: 3s}
  - {at: 56.095s, do: reboot_devices, share: 0.5, for: 1s}
  - {at: 1m22.624s, do: reboot_devices, share: 0.5, for: 4s}
