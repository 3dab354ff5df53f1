name: brief-chaos-8589934726
seed: 8589934726
duration: 1m11s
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
  hostile: {share: 0.02}
network: {rtt: 10ms, rtt_p99: 75ms, loss: 0.08, duplicate: 0.05}
frequency:
  points: [[0s, 50.0], [3.78s, 50.0], [5.64s, 49.7], [9.27s, 49.7], [9.67s, 50.0]]
faults:
  - {at: 4.82s, do: isolate, node: ["leader:north", 3], for: 7.53s}
  - {at: 10.49s, do: kill, node: [1, "leader:south", "leader:north"], for: 2.97s}
  - {at: 11.3s, do: isolate, node: "leader:south", for: 3.55s}
  - {at: 11.97s, do: rollback, node: [3, "leader:north"], age: 5.14s, for: 80ms}
  - {at: 15.08s, do: rollback, node: 3, age: 2.37s, for: 480ms}
amendments:
  - at: 5.03s
    mw:
      north: 0.14
      south: 0.042
