name: whole-chaos-4297460880
seed: 4297460880
duration: 2m32s
cluster: {nodes: 5}
contract: {product: static, lease: 12s, sustain: 15m0s, cover_percent: 100}
regions:
  - {name: north, devices: 200, mw: 0.14}
  - {name: south, devices: 120, mw: 0.07}
fleet:
  mix: {battery: 0.4, water_heater: 0.35, ev_charger: 0.25}
  drift: 0.15
  noise_hz: 0.005
  chatty: {share: 0.01, factor: 20}
  clock: {skew: 1m0s, drift_ppm: 100.0}
  hostile: {share: 0.02}
  stuck: {share: 0.005}
network: {rtt: 10ms, rtt_p99: 75ms, loss: 0.03, duplicate: 0.05}
frequency:
  points: [[0s, 50.0], [58.27s, 50.0], [59.06s, 49.6], [1m1.75s, 49.6], [1m2.15s, 50.0], [1m10.63s, 50.0], [1m12.4s, 49.7], [1m15.4s, 49.7], [1m15.8s, 50.0]]
faults:
  - {at: 45.32s, do: cut_region, region: north, lose: requests, for: 36.22s}
  - {at: 57.66s, do: meter, by: 25h0m0s, for: 16.66s}
  - {at: 1m2.94s, do: cut_region, region: north, lose: replies, share: 0.3, for: 1.77s}
  - {at: 1m3.29s, do: reboot_devices, share: 1.0, for: 14.76s}
  - {at: 1m15.04s, do: rollback_devices, age: 1m7.49s, region: north, share: 0.02, for: 340ms}
  - {at: 1m17.49s, do: cut_region, region: south, share: 0.8, for: 14.23s}
  - {at: 1m17.6s, do: reboot_devices, share: 1.0, for: 3.05s}
  - {at: 1m17.78s, do: meter, by: -25h0m0s, for: 1.41s}
  - {at: 1m20.6s, do: reboot_devices, share: 1.0, for: 120ms}
