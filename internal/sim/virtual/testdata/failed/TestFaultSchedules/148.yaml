name: whole-chaos-148
seed: 148
duration: 2m44s
cluster: {nodes: 5}
contract: {product: droop, lease: 12s, sustain: 15m0s, cover_percent: 25}
regions:
  - {name: north, devices: 200, mw: 0.14}
  - {name: south, devices: 120, mw: 0.07}
fleet:
  mix: {battery: 0.4, water_heater: 0.35, ev_charger: 0.25}
  drift: 0.15
  noise_hz: 0.005
  chatty: {share: 0.01, factor: 20}
  clock: {skew: 1m0s, drift_ppm: 100.0}
  stuck: {share: 0.02}
network: {rtt: 10ms, rtt_p99: 75ms, loss: 0.03, duplicate: 0.05}
frequency:
  points: [[0s, 50.0], [58.57s, 50.0], [1m0.41s, 49.45], [1m21.15s, 49.45], [1m21.55s, 50.0], [1m28.59s, 50.0], [1m29.4s, 49.45], [1m31.96s, 49.45], [1m32.36s, 50.0]]
faults:
  - {at: 48.43s, do: cut_region, region: north, for: 17.04s}
  - {at: 1m22.53s, do: kill, node: "leader:south", for: 260ms}
  - {at: 1m22.59s, do: rollback, node: "leader:south", age: 6.63s, for: 500ms}
  - {at: 1m23.47s, do: starve, node: 4, share: 0.9, for: 440ms}
  - {at: 1m33.14s, do: rollback_devices, age: 10.31s, region: south, share: 0.2, for: 590ms}
  - {at: 1m33.28s, do: starve, node: [1, 4], share: 0.9, for: 60ms}
  - {at: 1m33.7s, do: kill, node: "leader:north", for: 14.57s}
  - {at: 1m34.04s, do: reboot_devices, region: north, share: 0.2, for: 9.35s}
