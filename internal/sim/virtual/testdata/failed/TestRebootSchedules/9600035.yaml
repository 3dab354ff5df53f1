name: reboots-9600035
seed: 9600035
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
  points: [[0s, 50.0], [10s, 50.0], [10.5s, 49.75], [16s, 49.75], [16.5s, 50.0], [30s, 50.0], [30.5s, 49.6], [32s, 49.6], [32.5s, 50.0], [50s, 50.0], [50.5s, 49.6], [56s, 49.6], [56.5s, 50.0], [1m10s, 50.0], [1m10.5s, 49.75], [1m16s, 49.75], [1m16.5s, 50.0]]
faults:
  - {at: 14.532s, do: clock, node: [3, 4], by: -3s, for: 22s}
  - {at: 48.686s, do: clock, node: [3, 4], by: -3s, for: 21s}
  - {at: 1m10.39s, do: clock, node: all, by: -40s, for: 16s}
  - {at: 23.697s, do: kill, node: all, for: 3s}
  - {at: 1m7.17s, do: kill, node: [3, 4], for: 2s}
  - {at: 1m14.619s, do: kill, node: all, for: 3s}
  - {at: 1m3.801s, do: meter, by: 8s, for: 23s}
  - {at: 4.516s, do: cut_region, region: north, for: 1m5s}
  - {at: 9.671s, do: reboot_devices, share: 0.5, for: 1s}
  - {at: 16.833s, do: reboot_devices, share: 0.5, for: 8s}
  - {at: 37.367s, do: reboot_devices, share: 0.5, for: 7s}
  - {at: 1m6.774s, do: reboot_devices, share: 0.5, for: 3s}
  - {at: 1m10.454s, do: reboot_devices, share: 0.5, for: 4s}
  - {at: 33.483s, do: reboot_meter, for: 1.213s}
  - {at: 1m15.611s, do: reboot_meter, for: 176ms}
