name: forgetful-63
seed: 63
duration: 2m31s
cluster: {nodes: 5}
contract: {product: droop, lease: 12s, sustain: 15m0s, cover_percent: 25}
regions:
  - {name: north, devices: 80, mw: 0.05}
  - {name: south, devices: 160, mw: 0.09}
fleet:
  mix: {battery: 0.4, water_heater: 0.35, ev_charger: 0.25}
  drift: 0.15
  noise_hz: 0.005
  chatty: {share: 0.0, factor: 1}
  clock: {skew: 0s, drift_ppm: 0.0}
network: {rtt: 120ms, rtt_p99: 900ms, loss: 0.01, duplicate: 0.0}
frequency:
  points: [[0s, 50.0], [11.78s, 50.0], [12.78s, 49.5], [18.78s, 49.5], [19.18s, 50.0], [28.17s, 50.0], [29.17s, 49.6], [32.17s, 49.6], [32.57s, 50.0], [39.72s, 50.0], [40.72s, 49.6], [43.72s, 49.6], [44.12s, 50.0], [53.29s, 50.0], [54.29s, 49.79], [1m0.29s, 49.79], [1m0.69s, 50.0]]
faults:
  - {at: 2s, do: cut_region, region: south, for: 40.41s}
  - {at: 11.8s, do: reboot_devices, share: 0.5, for: 200ms}
  - {at: 3.39s, do: reboot_devices, share: 0.5, for: 200ms}
  - {at: 27.38s, do: reboot_devices, share: 0.5, for: 1s}
  - {at: 54.96s, do: reboot_devices, share: 0.5, for: 1s}
  - {at: 6.88s, do: reboot_devices, share: 0.5, for: 1s}
  - {at: 21.86s, do: rollback_devices, age: 10s, share: 0.2}
  - {at: 11.34s, do: clock, node: all, by: -24h0m0s, for: 3.94s}
