name: forgetful-29
seed: 29
duration: 2m21s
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
  stuck: {share: 0.05}
network: {rtt: 120ms, rtt_p99: 900ms, loss: 0.01, duplicate: 0.0}
frequency:
  points: [[0s, 50.0], [14.19s, 50.0], [15.19s, 49.6], [21.19s, 49.6], [21.59s, 50.0], [33.01s, 50.0], [34.01s, 49.79], [37.01s, 49.79], [37.41s, 50.0], [47.85s, 50.0], [48.85s, 49.72], [50.85s, 49.72], [51.25s, 50.0]]
faults:
  - {at: 2s, do: cut_region, region: south, for: 55.25s}
  - {at: 22.14s, do: reboot_devices, share: 0.5, for: 1s}
  - {at: 20.33s, do: reboot_devices, share: 0.5, for: 200ms}
  - {at: 48.77s, do: reboot_devices, share: 0.5, for: 1s}
  - {at: 12.39s, do: reboot_devices, share: 0.5, for: 1s}
  - {at: 52.01s, do: reboot_devices, share: 0.5, for: 200ms}
  - {at: 53.07s, do: reboot_devices, share: 0.5, for: 1s}
  - {at: 50.85s, do: reboot_devices, share: 0.5, for: 1s}
  - {at: 38.7s, do: clock, node: all, by: 24h0m0s, for: 2.19s}
