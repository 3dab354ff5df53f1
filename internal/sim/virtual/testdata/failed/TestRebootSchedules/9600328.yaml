name: reboots-9600328
seed: 9600328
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
  points: [[0s, 50.0], [10s, 50.0], [10.5s, 49.75], [12s, 49.75], [12.5s, 50.0], [30s, 50.0], [30.5s, 49.6], [36s, 49.6], [36.5s, 50.0], [50s, 50.0], [50.5s, 49.6], [52s, 49.6], [52.5s, 50.0], [1m10s, 50.0], [1m10.5s, 49.6], [1m12s, 49.6], [1m12.5s, 50.0]]
faults:
  - {at: 4.826s, do: clock, node: all, by: -40s, for: 16s}
  - {at: 31.717s, do: clock, node: all, by: -24h0m0s, for: 42s}
  - {at: 44.077s, do: kill, node: [3, 4], for: 3s}
  - {at: 9.825s, do: meter, by: 24h0m0s, for: 23s}
  - {at: 8.277s, do: cut_region, region: north, for: 11s}
  - {at: 1m10.55s, do: cut_region, region: north, for: 16s}
  - {at: 177ms, do: reboot_devices, share: 0.5, for: 4s}
  - {at: 8.448s, do: reboot_devices, share: 0.5, for: 6s}
  - {at: 26.001s, do: reboot_devices, share: 0.5, for: 6s}
  - {at: 47.182s, do: reboot_devices, share: 0.5, for: 2s}
  - {at: 53.27s, do: reboot_devices, share: 0.5, for: 4s}
  - {at: 1m14.679s, do: reboot_devices, share: 0.5, for: 5s}
  - {at: 1m22.366s, do: reboot_devices, share: 0.5, for: 4s}
  - {at: 20.953s, do: reboot_meter, for: 287ms}
  - {at: 31.31s, do: reboot_meter, for: 8.466s}
