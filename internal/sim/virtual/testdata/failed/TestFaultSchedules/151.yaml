name: whole-chaos-151
seed: 151
duration: 1m30s
cluster: {nodes: 5}
contract: {product: static, lease: 24s, sustain: 15m0s}
regions:
  - {name: north, devices: 200, mw: 0.14}
  - {name: south, devices: 120, mw: 0.07}
fleet:
  mix: {battery: 0.4, water_heater: 0.35, ev_charger: 0.25}
  drift: 0.15
  noise_hz: 0.005
  chatty: {share: 0.01, factor: 20}
  clock: {skew: 1m0s, drift_ppm: 100.0}
network: {rtt: 120ms, rtt_p99: 900ms, loss: 0.03, duplicate: 0.005}
frequency:
  points: [[0s, 50.0], [4.52s, 50.0], [6.45s, 49.7], [10.23s, 49.7], [10.63s, 50.0], [15.12s, 50.0], [17.03s, 49.6], [19.68s, 49.6], [20.08s, 50.0]]
faults:
  - {at: 6.83s, do: rollback, node: "leader:north", age: 410ms, for: 350ms}
  - {at: 11.51s, do: reboot_devices, region: north, share: 0.02, for: 360ms}
  - {at: 11.98s, do: reboot_devices, region: north, share: 0.02, for: 2.2s}
  - {at: 12.56s, do: reboot_devices, share: 0.02, for: 8.44s}
  - {at: 16.6s, do: reboot_devices, region: south, share: 1.0, for: 13.31s}
  - {at: 21.55s, do: rollback, node: "leader:north", age: 3.73s, for: 12.66s}
  - {at: 21.64s, do: kill, node: 4, for: 3.88s}
  - {at: 21.73s, do: kill, node: 3, for: 3.46s}
