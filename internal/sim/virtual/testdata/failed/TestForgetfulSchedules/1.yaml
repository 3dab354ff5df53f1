name: forgetful-1
seed: 1
duration: 2m17s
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
  points: [[0s, 50.0], [14.55s, 50.0], [15.55s, 49.79], [16.55s, 49.79], [16.95s, 50.0], [30.69s, 50.0], [31.69s, 49.5], [32.69s, 49.5], [33.09s, 50.0], [42.8s, 50.0], [43.8s, 49.79], [46.8s, 49.79], [47.2s, 50.0]]
faults:
  - {at: 2s, do: cut_region, region: south, for: 51.2s}
  - {at: 3.5s, do: reboot_devices, share: 0.5, for: 200ms}
  - {at: 19.61s, do: reboot_devices, share: 0.5, for: 1s}
  - {at: 17.55s, do: reboot_devices, share: 0.5, for: 1s}
  - {at: 30.54s, do: reboot_devices, share: 0.5, for: 12s}
  - {at: 43.87s, do: reboot_devices, share: 0.5, for: 12s}
  - {at: 2.81s, do: reboot_devices, share: 0.5, for: 200ms}
  - {at: 6.34s, do: clock, node: all, by: 24h0m0s, for: 4.51s}
  - {at: 45.28s, do: clock, node: all, by: 12s, for: 14.18s}
