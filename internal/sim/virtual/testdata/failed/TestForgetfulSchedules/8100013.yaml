name: forgetful-8100013
seed: 8100013
duration: 2m10s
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
  points: [[0s, 50.0], [16.52s, 50.0], [17.52s, 49.6], [23.52s, 49.6], [23.92s, 50.0], [37.56s, 50.0], [38.56s, 49.6], [39.56s, 49.6], [39.96s, 50.0]]
faults:
  - {at: 2s, do: cut_region, region: south, for: 27.97s}
  - {at: 30.67s, do: reboot_devices, share: 0.5, for: 12s}
  - {at: 21.86s, do: reboot_devices, share: 0.5, for: 1s}
  - {at: 14.88s, do: reboot_devices, share: 0.5, for: 12s}
  - {at: 21.33s, do: reboot_devices, share: 0.5, for: 12s}
  - {at: 28.73s, do: reboot_devices, share: 0.5, for: 1s}
  - {at: 33.15s, do: rollback_devices, age: 10s, share: 0.2}
