name: reboots-9601947
seed: 9601947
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
  points: [[0s, 50.0], [10s, 50.0], [10.5s, 49.6], [12s, 49.6], [12.5s, 50.0], [30s, 50.0], [30.5s, 49.75], [32s, 49.75], [32.5s, 50.0], [50s, 50.0], [50.5s, 49.75], [52s, 49.75], [52.5s, 50.0], [1m10s, 50.0], [1m10.5s, 49.6], [1m16s, 49.6], [1m16.5s, 50.0]]
faults:
  - {at: 17.359s, do: clock, node: all, by: 20s, for: 35s}
  - {at: 1m16.112s, do: clock, node: [0, 1, 2], by: -3s, for: 10s}
  - {at: 46.188s, do: kill, node: all, for: 3s}
  - {at: 1m9.348s, do: kill, node: all, for: 2s}
  - {at: 43.567s, do: meter, by: 3s, for: 24s}
  - {at: 30.699s, do: cut_region, region: north, for: 56s}
  - {at: 9.763s, do: reboot_devices, share: 0.5, for: 8s}
  - {at: 28.323s, do: reboot_devices, share: 0.5, for: 3s}
  - {at: 38.695s, do: reboot_devices, share: 0.5, for: 2s}
  - {at: 1m5.601s, do: reboot_devices, share: 0.5, for: 6s}
  - {at: 30.862s, do: reboot_meter, for: 27.485s}
