name: forgetful-24
seed: 24
duration: 2m16s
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
  points: [[0s, 50.0], [11.99s, 50.0], [12.99s, 49.6], [18.99s, 49.6], [19.39s, 50.0], [32.49s, 50.0], [33.49s, 49.5], [34.49s, 49.5], [34.89s, 50.0], [43.7s, 50.0], [44.7s, 49.6], [45.7s, 49.6], [46.1s, 50.0]]
faults:
  - {at: 2s, do: cut_region, region: south, for: 31.66s}
  - {at: 4.59s, do: reboot_devices, share: 0.5, for: 12s}
  - {at: 44.11s, do: reboot_devices, share: 0.5, for: 1s}
  - {at: 13.33s, do: reboot_devices, share: 0.5, for: 1s}
  - {at: 15.27s, do: reboot_devices, share: 0.5, for: 1s}
  - {at: 43.68s, do: reboot_devices, share: 0.5, for: 1s}
  - {at: 48.91s, do: rollback_devices, age: 18s, share: 0.2}
