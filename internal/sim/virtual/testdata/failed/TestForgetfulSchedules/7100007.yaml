name: forgetful-7100007
seed: 7100007
duration: 2m29s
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
  points: [[0s, 50.0], [11.23s, 50.0], [12.23s, 49.79], [18.23s, 49.79], [18.63s, 50.0], [27.68s, 50.0], [28.68s, 49.72], [34.68s, 49.72], [35.08s, 50.0], [44.32s, 50.0], [45.32s, 49.6], [48.32s, 49.6], [48.72s, 50.0], [56.52s, 50.0], [57.52s, 49.79], [58.52s, 49.79], [58.92s, 50.0]]
faults:
  - {at: 2s, do: cut_region, region: south, for: 1m2.92s}
  - {at: 1m3.06s, do: reboot_devices, share: 0.5, for: 1s}
  - {at: 40.61s, do: reboot_devices, share: 0.5, for: 200ms}
  - {at: 1m4.42s, do: reboot_devices, share: 0.5, for: 1s}
