name: reboots-9600323
seed: 9600323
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
  points: [[0s, 50.0], [10s, 50.0], [10.5s, 49.6], [12s, 49.6], [12.5s, 50.0], [30s, 50.0], [30.5s, 49.6], [36s, 49.6], [36.5s, 50.0], [50s, 50.0], [50.5s, 49.6], [52s, 49.6], [52.5s, 50.0], [1m10s, 50.0], [1m10.5s, 49.6], [1m12s, 49.6], [1m12.5s, 50.0]]
faults:
  - {at: 24.142s, do: clock, node: all, by: -24h0m0s, for: 36s}
  - {at: 1m13.437s, do: clock, node: [3, 4], by: 8s, for: 1s}
  - {at: 4.085s, do: kill, node: [3, 4], for: 1s}
  - {at: 53.605s, do: kill, node: all, for: 1s}
  - {at: 1m16.743s, do: kill, node: [3, 4], for: 2s}
  - {at: 28.222s, do: meter, for: 7s}
  - {at: 1m5.131s, do: meter, by: -8s, for: 21s}
  - {at: 47.42s, do: cut_region, region: north, for: 39s}
  - {at: 24.222s, do: reboot_devices, share: 0.5, for: 3s}
  - {at: 38.644s, do: reboot_devices, share: 0.5, for: 7s}
  - {at: 49.823s, do: reboot_devices, share: 0.5, for: 4s}
  - {at: 59.675s, do: reboot_devices, share: 0.5, for: 7s}
  - {at: 1m11.049s, do: reboot_devices, share: 0.5, for: 1s}
  - {at: 36.366s, do: reboot_meter, for: 11.072s}
