name: whole-chaos-1004
seed: 1004
duration: 1m28s
cluster: {nodes: 5}
contract: {product: droop, lease: 12s, sustain: 15m0s}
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
network: {rtt: 120ms, rtt_p99: 900ms, loss: 0.08, duplicate: 0.05}
frequency:
  points: [[0s, 50.0], [4.81s, 50.0], [5.54s, 49.6], [9.33s, 49.6], [9.73s, 50.0], [13.89s, 50.0], [14.49s, 49.7], [16.84s, 49.7], [17.24s, 50.0]]
faults:
  - {at: 5.41s, do: rollback_devices, age: 4.23s, region: south, share: 1.0, for: 160ms}
  - {at: 5.58s, do: clock, node: 3, by: 40s, for: 19.59s}
  - {at: 10.56s, do: isolate, node: ["leader:south", "leader:north", 0], for: 340ms}
  - {at: 11.34s, do: clock, node: "leader:north", by: -1m30s, for: 1.12s}
  - {at: 11.37s, do: rollback_devices, age: 25.65s, region: south, share: 0.2, for: 4.76s}
  - {at: 23.55s, do: rollback_devices, age: 1.39s, share: 0.02, for: 3.89s}
