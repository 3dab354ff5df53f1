name: forgetful-2
seed: 2
duration: 2m24s
cluster: {nodes: 5}
contract: {product: static, lease: 12s, sustain: 15m0s, cover_percent: 25}
regions:
  - {name: north, devices: 80, mw: 0.05}
  - {name: south, devices: 160, mw: 0.09}
fleet:
  mix: {battery: 0.4, water_heater: 0.35, ev_charger: 0.25}
  drift: 0.15
  noise_hz: 0.005
  chatty: {share: 0.0, factor: 1}
  clock: {skew: 0s, drift_ppm: 0.0}
  stuck: {share: 0.05}
network: {rtt: 120ms, rtt_p99: 900ms, loss: 0.01, duplicate: 0.0}
frequency:
  points: [[0s, 50.0], [11.18s, 50.0], [12.18s, 49.6], [13.18s, 49.6], [13.58s, 50.0], [24.88s, 50.0], [25.88s, 49.79], [26.88s, 49.79], [27.28s, 50.0], [40.74s, 50.0], [41.74s, 49.6], [42.74s, 49.6], [43.14s, 50.0], [51.31s, 50.0], [52.31s, 49.79], [53.31s, 49.79], [53.71s, 50.0]]
faults:
  - {at: 2s, do: cut_region, region: south, for: 57.71s}
  - {at: 22.86s, do: reboot_devices, share: 0.5, for: 200ms}
  - {at: 4.43s, do: reboot_devices, share: 0.5, for: 200ms}
  - {at: 21.74s, do: reboot_devices, share: 0.5, for: 1s}
  - {at: 11.65s, do: clock, node: all, by: -12s, for: 26.26s}
  - {at: 15.64s, do: clock, node: all, by: -30s, for: 21.14s}
