name: clocks-9100319
seed: 9100319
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
  points: [[0s, 50.0], [10s, 50.0], [10.5s, 49.6], [16s, 49.6], [16.5s, 50.0], [30s, 50.0], [30.5s, 49.6], [32s, 49.6], [32.5s, 50.0], [50s, 50.0], [50.5s, 49.75], [56s, 49.75], [56.5s, 50.0], [1m10s, 50.0], [1m10.5s, 49.6], [1m12s, 49.6], [1m12.5s, 50.0]]
faults:
  - {at: 5.189s, do: clock, node: [0, 1, 2], by: -3s, for: 34s}
  - {at: 1m2.593s, do: clock, node: [0, 1, 2], by: 20s, for: 15s}
  - {at: 1m18.491s, do: clock, node: all, by: 8s, for: 8s}
  - {at: 6.84s, do: kill, node: [0, 1, 2], for: 1s}
  - {at: 28.203s, do: kill, node: all, for: 2s}
  - {at: 43.179s, do: kill, node: [0, 1, 2], for: 2s}
  - {at: 1m23.506s, do: kill, node: all, for: 2s}
  - {at: 27.659s, do: cut_region, region: north, for: 35s}
  - {at: 1m8.675s, do: cut_region, region: north, for: 18s}
  - {at: 11.858s, do: reboot_devices, share: 0.5, for: 5s}
  - {at: 27.141s, do: reboot_devices, share: 0.5, for: 3s}
  - {at: 34.228s, do: reboot_devices, share: 0.5, for: 8s}
  - {at: 44.745s, do: reboot_devices, share: 0.5, for: 2s}
  - {at: 53.567s, do: reboot_devices, share: 0.5, for: 8s}
