name: reboots-9600091
seed: 9600091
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
  points: [[0s, 50.0], [10s, 50.0], [10.5s, 49.6], [12s, 49.6], [12.5s, 50.0], [30s, 50.0], [30.5s, 49.75], [32s, 49.75], [32.5s, 50.0], [50s, 50.0], [50.5s, 49.75], [56s, 49.75], [56.5s, 50.0], [1m10s, 50.0], [1m10.5s, 49.6], [1m12s, 49.6], [1m12.5s, 50.0]]
faults:
  - {at: 10.408s, do: clock, node: all, by: -20s, for: 5s}
  - {at: 30.787s, do: clock, node: all, by: -8s, for: 32s}
  - {at: 1m11.043s, do: clock, node: [0, 1, 2], by: 40s, for: 6s}
  - {at: 35.347s, do: kill, node: all, for: 1s}
  - {at: 49.692s, do: kill, node: [3, 4], for: 2s}
  - {at: 35.172s, do: meter, for: 37s}
  - {at: 5.199s, do: cut_region, region: north, for: 34s}
  - {at: 57.742s, do: cut_region, region: north, for: 29s}
  - {at: 2.046s, do: reboot_devices, share: 0.5, for: 5s}
  - {at: 11.537s, do: reboot_devices, share: 0.5, for: 4s}
  - {at: 22.876s, do: reboot_devices, share: 0.5, for: 8s}
  - {at: 53.182s, do: reboot_devices, share: 0.5, for: 2s}
  - {at: 1m16.598s, do: reboot_devices, share: 0.5, for: 1s}
  - {at: 9.062s, do: reboot_meter, for: 23.616s}
  - {at: 55.627s, do: reboot_meter, for: 4.897s}
