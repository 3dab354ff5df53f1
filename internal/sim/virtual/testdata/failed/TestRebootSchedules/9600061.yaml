name: reboots-9600061
seed: 9600061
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
  - {at: 812ms, do: clock, node: [0, 1, 2], by: 40s, for: 18s}
  - {at: 40.597s, do: clock, node: [3, 4], by: 8s, for: 43s}
  - {at: 5.542s, do: kill, node: all, for: 1s}
  - {at: 10.653s, do: kill, node: [3, 4], for: 3s}
  - {at: 18.35s, do: kill, node: [0, 1, 2], for: 1s}
  - {at: 1m0.369s, do: kill, node: [3, 4], for: 1s}
  - {at: 1m13.579s, do: meter, for: 13s}
  - {at: 14.637s, do: cut_region, region: north, for: 34s}
  - {at: 6.475s, do: reboot_devices, share: 0.5, for: 3s}
  - {at: 26.488s, do: reboot_devices, share: 0.5, for: 6s}
  - {at: 35.578s, do: reboot_devices, share: 0.5, for: 7s}
  - {at: 49.167s, do: reboot_devices, share: 0.5, for: 1s}
  - {at: 1m6.862s, do: reboot_devices, share: 0.5, for: 8s}
  - {at: 9.321s, do: reboot_meter, for: 15.92s}
  - {at: 1m3.404s, do: reboot_meter, for: 119ms}
  - {at: 1m19.646s, do: reboot_meter, for: 6.354s}
