name: clocks-183
seed: 183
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
  points: [[0s, 50.0], [10s, 50.0], [10.5s, 49.75], [16s, 49.75], [16.5s, 50.0], [30s, 50.0], [30.5s, 49.6], [32s, 49.6], [32.5s, 50.0], [50s, 50.0], [50.5s, 49.75], [52s, 49.75], [52.5s, 50.0], [1m10s, 50.0], [1m10.5s, 49.75], [1m12s, 49.75], [1m12.5s, 50.0]]
faults:
  - {at: 15.784s, do: clock, node: all, by: -24h0m0s, for: 24s}
  - {at: 57.561s, do: clock, node: all, by: -20s, for: 24s}
  - {at: 1m24.664s, do: clock, node: [3, 4], by: -3s, for: 2s}
  - {at: 22.672s, do: kill, node: all, for: 1s}
  - {at: 57.59s, do: kill, node: all, for: 1s}
  - {at: 59.346s, do: kill, node: all, for: 2s}
  - {at: 17.022s, do: cut_region, region: north, for: 55s}
  - {at: 1m17.059s, do: cut_region, region: north, for: 9s}
  - {at: 8.547s, do: reboot_devices, share: 0.5, for: 8s}
  - {at: 37.828s, do: reboot_devices, share: 0.5, for: 3s}
  - {at: 50.126s, do: reboot_devices, share: 0.5, for: 3s}
  - {at: 1m12.487s, do: reboot_devices, share: 0.5, for: 7s}
  - {at: 1m24.046s, do: reboot_devices, share: 0.5, for: 2s}
