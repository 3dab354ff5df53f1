name: reboots-9600665
seed: 9600665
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
  points: [[0s, 50.0], [10s, 50.0], [10.5s, 49.6], [16s, 49.6], [16.5s, 50.0], [30s, 50.0], [30.5s, 49.6], [36s, 49.6], [36.5s, 50.0], [50s, 50.0], [50.5s, 49.75], [56s, 49.75], [56.5s, 50.0], [1m10s, 50.0], [1m10.5s, 49.6], [1m12s, 49.6], [1m12.5s, 50.0]]
faults:
  - {at: 7.244s, do: clock, node: all, by: -24h0m0s, for: 35s}
  - {at: 51.109s, do: clock, node: all, by: 8s, for: 12s}
  - {at: 1m7.525s, do: clock, node: all, by: -3s, for: 19s}
  - {at: 16.699s, do: kill, node: all, for: 3s}
  - {at: 28.123s, do: kill, node: [0, 1, 2], for: 3s}
  - {at: 53.043s, do: kill, node: [0, 1, 2], for: 1s}
  - {at: 1m11.156s, do: kill, node: all, for: 3s}
  - {at: 1m19.386s, do: meter, by: -40s, for: 7s}
  - {at: 26.43s, do: cut_region, region: north, for: 42s}
  - {at: 20.048s, do: reboot_devices, share: 0.5, for: 6s}
  - {at: 34.496s, do: reboot_devices, share: 0.5, for: 3s}
  - {at: 1m0.883s, do: reboot_devices, share: 0.5, for: 1s}
  - {at: 1m5.405s, do: reboot_devices, share: 0.5, for: 7s}
  - {at: 1m2.19s, do: reboot_meter, for: 825ms}
  - {at: 1m17.263s, do: reboot_meter, for: 651ms}
