name: reboots-9600475
seed: 9600475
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
  points: [[0s, 50.0], [10s, 50.0], [10.5s, 49.75], [12s, 49.75], [12.5s, 50.0], [30s, 50.0], [30.5s, 49.75], [32s, 49.75], [32.5s, 50.0], [50s, 50.0], [50.5s, 49.6], [52s, 49.6], [52.5s, 50.0], [1m10s, 50.0], [1m10.5s, 49.6], [1m16s, 49.6], [1m16.5s, 50.0]]
faults:
  - {at: 5.564s, do: clock, node: [0, 1, 2], by: -20s, for: 48s}
  - {at: 58.754s, do: clock, node: all, by: -24h0m0s, for: 1s}
  - {at: 1m4.126s, do: clock, node: [0, 1, 2], by: -20s, for: 22s}
  - {at: 48.776s, do: kill, node: all, for: 3s}
  - {at: 1m19.239s, do: kill, node: [0, 1, 2], for: 1s}
  - {at: 49.777s, do: meter, by: -40s, for: 18s}
  - {at: 51.094s, do: cut_region, region: north, for: 35s}
  - {at: 9.618s, do: reboot_devices, share: 0.5, for: 5s}
  - {at: 21.095s, do: reboot_devices, share: 0.5, for: 5s}
  - {at: 32.249s, do: reboot_devices, share: 0.5, for: 7s}
  - {at: 1m1.648s, do: reboot_devices, share: 0.5, for: 7s}
  - {at: 1m9.665s, do: reboot_devices, share: 0.5, for: 3s}
  - {at: 1m23.738s, do: reboot_devices, share: 0.5, for: 3s}
  - {at: 3.242s, do: reboot_meter, for: 8.644s}
  - {at: 24.637s, do: reboot_meter, for: 16.53s}
