name: clocks-9210149
seed: 9210149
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
  stuck: {share: 0.1}
  chatty: {share: 0.0, factor: 1}
  clock: {skew: 0s, drift_ppm: 400.0}
network: {rtt: 0s, rtt_p99: 0s, loss: 0.0, duplicate: 0.0}
frequency:
  points: [[0s, 50.0], [10s, 50.0], [10.5s, 49.75], [16s, 49.75], [16.5s, 50.0], [30s, 50.0], [30.5s, 49.6], [32s, 49.6], [32.5s, 50.0], [50s, 50.0], [50.5s, 49.6], [52s, 49.6], [52.5s, 50.0], [1m10s, 50.0], [1m10.5s, 49.6], [1m12s, 49.6], [1m12.5s, 50.0]]
faults:
  - {at: 8.006s, do: clock, node: [3, 4], by: 24h0m0s, for: 49s}
  - {at: 1m19.652s, do: clock, node: all, by: -20s, for: 7s}
  - {at: 17.84s, do: kill, node: all, for: 3s}
  - {at: 1m2.36s, do: kill, node: all, for: 1s}
  - {at: 1m4.67s, do: kill, node: all, for: 2s}
  - {at: 1m21.525s, do: kill, node: [0, 1, 2], for: 2s}
  - {at: 1m18.874s, do: meter, by: -20s, for: 8s}
  - {at: 20.633s, do: cut_region, region: north, for: 23s}
  - {at: 51.624s, do: cut_region, region: north, for: 31s}
  - {at: 14.652s, do: reboot_devices, share: 0.5, for: 7s}
  - {at: 26.024s, do: reboot_devices, share: 0.5, for: 5s}
  - {at: 48.443s, do: reboot_devices, share: 0.5, for: 4s}
  - {at: 1m9.453s, do: reboot_devices, share: 0.5, for: 7s}
