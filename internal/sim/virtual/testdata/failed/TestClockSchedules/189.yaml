name: clocks-189
seed: 189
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
  points: [[0s, 50.0], [10s, 50.0], [10.5s, 49.75], [16s, 49.75], [16.5s, 50.0], [30s, 50.0], [30.5s, 49.75], [32s, 49.75], [32.5s, 50.0], [50s, 50.0], [50.5s, 49.6], [56s, 49.6], [56.5s, 50.0], [1m10s, 50.0], [1m10.5s, 49.6], [1m16s, 49.6], [1m16.5s, 50.0]]
faults:
  - {at: 9.895s, do: clock, node: all, by: -20s, for: 2s}
  - {at: 27.08s, do: clock, node: [3, 4], by: -40s, for: 12s}
  - {at: 43.136s, do: clock, node: all, by: 40s, for: 24s}
  - {at: 10.287s, do: kill, node: [3, 4], for: 2s}
  - {at: 59.736s, do: kill, node: all, for: 2s}
  - {at: 1m12.474s, do: kill, node: all, for: 3s}
  - {at: 3.071s, do: cut_region, region: north, for: 42s}
  - {at: 1.783s, do: reboot_devices, share: 0.5, for: 2s}
  - {at: 24.24s, do: reboot_devices, share: 0.5, for: 3s}
  - {at: 50.509s, do: reboot_devices, share: 0.5, for: 2s}
  - {at: 1m1.772s, do: reboot_devices, share: 0.5, for: 7s}
  - {at: 1m19.501s, do: reboot_devices, share: 0.5, for: 3s}
