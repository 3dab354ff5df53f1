name: reboots-4100033
seed: 4100033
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
  points: [[0s, 50.0], [10s, 50.0], [10.5s, 49.75], [12s, 49.75], [12.5s, 50.0], [30s, 50.0], [30.5s, 49.75], [32s, 49.75], [32.5s, 50.0], [50s, 50.0], [50.5s, 49.6], [56s, 49.6], [56.5s, 50.0], [1m10s, 50.0], [1m10.5s, 49.75], [1m12s, 49.75], [1m12.5s, 50.0]]
faults:
  - {at: 16.474s, do: clock, node: all, by: 20s, for: 31s}
  - {at: 1m8.877s, do: clock, node: [3, 4], by: -24h0m0s, for: 18s}
  - {at: 5.626s, do: kill, node: all, for: 2s}
  - {at: 53.825s, do: kill, node: all, for: 1s}
  - {at: 1m11.694s, do: kill, node: [3, 4], for: 1s}
  - {at: 50.791s, do: cut_region, region: north, for: 26s}
  - {at: 3.362s, do: reboot_devices, share: 0.5, for: 6s}
  - {at: 18.395s, do: reboot_devices, share: 0.5, for: 6s}
  - {at: 34.414s, do: reboot_devices, share: 0.5, for: 6s}
  - {at: 1m4.332s, do: reboot_devices, share: 0.5, for: 1s}
  - {at: 1m11.509s, do: reboot_devices, share: 0.5, for: 2s}
  - {at: 1m24.659s, do: reboot_devices, share: 0.5, for: 2s}
  - {at: 51.643s, do: reboot_meter, for: 548ms}
  - {at: 55.616s, do: reboot_meter, for: 140ms}
  - {at: 1m5.677s, do: reboot_meter, for: 1.43s}
