name: whole-chaos-217671
seed: 217671
duration: 1m31s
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
network: {rtt: 120ms, rtt_p99: 900ms, loss: 0.08, duplicate: 0.05}
frequency:
  points: [[0s, 50.0], [5.71s, 50.0], [7.5s, 49.6], [10.39s, 49.6], [10.79s, 50.0], [19.24s, 50.0], [20.67s, 49.6], [22.87s, 49.6], [23.27s, 50.0]]
faults:
  - {at: 6.75s, do: rollback, node: "leader:south", age: 2.55s, for: 6.83s}
  - {at: 11.03s, do: reboot_devices, region: south, share: 0.2, for: 8.74s}
  - {at: 12.15s, do: isolate, node: [0, 3, "leader:north"], one_way: true, for: 8.26s}
  - {at: 12.37s, do: reboot_devices, share: 1.0, for: 2.21s}
  - {at: 20.32s, do: reboot_devices, region: south, share: 1.0, for: 10.08s}
  - {at: 23.73s, do: isolate, node: ["leader:north", 3], for: 370ms}
  - {at: 24.08s, do: clock, node: 0, by: -3s, for: 100ms}
  - {at: 24.89s, do: rollback, node: 3, age: 1.67s, for: 9.45s}
