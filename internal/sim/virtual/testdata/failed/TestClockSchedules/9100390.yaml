name: clocks-9100390
seed: 9100390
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
network: {rtt: 0s, rtt_p99: 0s, loss: 0.0, duplicate: 0.0}
frequency:
  points: [[0s, 50.0], [10s, 50.0], [10.5s, 49.75], [16s, 49.75], [16.5s, 50.0], [30s, 50.0], [30.5s, 49.6], [32s, 49.6], [32.5s, 50.0], [50s, 50.0], [50.5s, 49.75], [56s, 49.75], [56.5s, 50.0], [1m10s, 50.0], [1m10.5s, 49.6], [1m16s, 49.6], [1m16.5s, 50.0]]
faults:
  - {at: 10.248s, do: clock, node: all, by: -24h0m0s, for: 3s}
  - {at: 20.686s, do: clock, node: [0, 1, 2], by: -3s, for: 45s}
  - {at: 1m10.166s, do: clock, node: [3, 4], by: -40s, for: 2s}
  - {at: 1m18.195s, do: clock, node: all, by: 24h0m0s, for: 8s}
  - {at: 42.663s, do: kill, node: all, for: 1s}
  - {at: 1m2.28s, do: kill, node: [0, 1, 2], for: 3s}
  - {at: 1m8.752s, do: kill, node: [0, 1, 2], for: 3s}
  - {at: 1m14.774s, do: kill, node: [3, 4], for: 2s}
  - {at: 1m18.544s, do: kill, node: [0, 1, 2], for: 1s}
  - {at: 24.119s, do: meter, for: 29s}
  - {at: 22.122s, do: cut_region, region: north, for: 7s}
  - {at: 35.8s, do: cut_region, region: north, for: 5s}
  - {at: 59.689s, do: cut_region, region: north, for: 27s}
  - {at: 16.063s, do: reboot_devices, share: 0.5, for: 3s}
  - {at: 26.468s, do: reboot_devices, share: 0.5, for: 8s}
  - {at: 47.584s, do: reboot_devices, share: 0.5, for: 7s}
  - {at: 1m10.44s, do: reboot_devices, share: 0.5, for: 1s}
  - {at: 1m13.401s, do: reboot_devices, share: 0.5, for: 7s}
  - {at: 1m24.585s, do: reboot_devices, share: 0.5, for: 2s}
