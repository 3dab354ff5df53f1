name: forgetful-162
seed: 162
duration: 2m6s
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
  points: [[0s, 50.0], [10.85s, 50.0], [11.85s, 49.6], [17.85s, 49.6], [18.25s, 50.0], [28.17s, 50.0], [29.17s, 49.5], [35.17s, 49.5], [35.57s, 50.0]]
faults:
  - {at: 2s, do: cut_region, region: south, for: 39.57s}
  - {at: 37.37s, do: reboot_devices, share: 0.5, for: 200ms}
  - {at: 16.95s, do: reboot_devices, share: 0.5, for: 200ms}
  - {at: 5.11s, do: reboot_devices, share: 0.5, for: 1s}
  - {at: 40.35s, do: reboot_devices, share: 0.5, for: 12s}
  - {at: 29.86s, do: rollback_devices, age: 18s, share: 0.2}
  - {at: 4.68s, do: clock, node: all, by: 24h0m0s, for: 27.72s}
  - {at: 22.9s, do: clock, node: all, by: 24h0m0s, for: 21.54s}
