name: clocks-9200081
seed: 9200081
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
  points: [[0s, 50.0], [10s, 50.0], [10.5s, 49.6], [16s, 49.6], [16.5s, 50.0], [30s, 50.0], [30.5s, 49.6], [36s, 49.6], [36.5s, 50.0], [50s, 50.0], [50.5s, 49.75], [52s, 49.75], [52.5s, 50.0], [1m10s, 50.0], [1m10.5s, 49.6], [1m12s, 49.6], [1m12.5s, 50.0]]
faults:
  - {at: 19.432s, do: clock, node: all, by: -20s, for: 4s}
  - {at: 38.245s, do: clock, node: all, by: 20s, for: 16s}
  - {at: 1m16.371s, do: clock, node: all, by: -8s, for: 10s}
  - {at: 46.539s, do: kill, node: [0, 1, 2], for: 2s}
  - {at: 53.35s, do: kill, node: all, for: 3s}
  - {at: 1m0.773s, do: kill, node: [3, 4], for: 3s}
  - {at: 1m23.559s, do: kill, node: [0, 1, 2], for: 2s}
  - {at: 37.892s, do: meter, by: -20s, for: 12s}
  - {at: 1m11.123s, do: meter, by: -8s, for: 15s}
  - {at: 9.495s, do: cut_region, region: north, for: 42s}
  - {at: 1m15.491s, do: cut_region, region: north, for: 11s}
  - {at: 653ms, do: reboot_devices, share: 0.5, for: 3s}
  - {at: 21.219s, do: reboot_devices, share: 0.5, for: 5s}
  - {at: 43.746s, do: reboot_devices, share: 0.5, for: 6s}
  - {at: 1m12.048s, do: reboot_devices, share: 0.5, for: 8s}
