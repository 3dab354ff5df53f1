name: brief-chaos-4299167427
seed: 4299167427
duration: 1m21s
cluster: {nodes: 5}
contract: {product: static, lease: 12s, sustain: 15m0s, cover_percent: 25}
regions:
  - {name: north, devices: 200, mw: 0.14}
  - {name: south, devices: 120, mw: 0.07}
fleet:
  mix: {battery: 0.4, water_heater: 0.35, ev_charger: 0.25}
  drift: 0.15
  noise_hz: 0.005
  chatty: {share: 0.01, factor: 20}
  clock: {skew: 1m0s, drift_ppm: 100.0}
network: {rtt: 10ms, rtt_p99: 75ms, loss: 0.08, duplicate: 0.05}
frequency:
  points: [[0s, 50.0], [3.02s, 50.0], [3.82s, 49.7], [7.24s, 49.7], [7.64s, 50.0], [16.69s, 50.0], [17.95s, 49.7], [19.98s, 49.7], [20.38s, 50.0]]
faults:
  - {at: 8.51s, do: isolate, node: [2, 4, "leader:north"], for: 180ms}
  - {at: 9.47s, do: starve, node: ["leader:south", 0, 3], share: 0.9, for: 710ms}
  - {at: 16.68s, do: clock, node: [2, "leader:south", 4], by: -40s, for: 14.89s}
  - {at: 19.81s, do: rollback_devices, age: 1.24s, region: north, share: 0.2, for: 430ms}
  - {at: 20s, do: meddle, for: 340ms}
  - {at: 25s, do: meddle, for: 480ms}
  - {at: 10ms, do: upgrade, node: 4, for: 1.15s}
  - {at: 2.8s, do: upgrade, node: 3, for: 990ms}
  - {at: 5.59s, do: upgrade, node: 1, for: 780ms}
  - {at: 8.38s, do: upgrade, node: 2, for: 810ms}
  - {at: 11.17s, do: upgrade, node: 0, for: 110ms}
  - {at: 11.42s, do: reboot_meter, for: 8.52s}
