name: forgetful-216
seed: 216
duration: 2m4s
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
network: {rtt: 120ms, rtt_p99: 900ms, loss: 0.01, duplicate: 0.0}
frequency:
  points: [[0s, 50.0], [15.29s, 50.0], [16.29s, 49.5], [18.29s, 49.5], [18.69s, 50.0], [27.1s, 50.0], [28.1s, 49.6], [34.1s, 49.6], [34.5s, 50.0]]
faults:
  - {at: 2s, do: cut_region, region: south, for: 24.7s}
  - {at: 10.4s, do: reboot_devices, share: 0.5, for: 12s}
  - {at: 31.2s, do: reboot_devices, share: 0.5, for: 1s}
  - {at: 26.62s, do: reboot_devices, share: 0.5, for: 12s}
  - {at: 16.13s, do: reboot_devices, share: 0.5, for: 12s}
  - {at: 30.09s, do: rollback_devices, age: 3s, share: 0.2}
