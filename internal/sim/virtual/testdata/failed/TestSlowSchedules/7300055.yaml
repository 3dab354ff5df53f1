name: brief-chaos-8597234647
seed: 8597234647
duration: 2m27s
cluster: {nodes: 5}
contract: {product: droop, lease: 12s, sustain: 15m0s, cover_percent: 100}
regions:
  - {name: north, devices: 200, mw: 0.14}
  - {name: south, devices: 120, mw: 0.07}
fleet:
  mix: {battery: 0.4, water_heater: 0.35, ev_charger: 0.25}
  drift: 0.15
  noise_hz: 0.005
  chatty: {share: 0.01, factor: 20}
  clock: {skew: 1m0s, drift_ppm: 100.0}
  hostile: {share: 0.005}
network: {rtt: 10ms, rtt_p99: 75ms, loss: 0.08, duplicate: 0.005}
frequency:
  points: [[0s, 50.0], [1m0.6s, 50.0], [1m2.06s, 49.45], [1m6.02s, 49.45], [1m6.42s, 50.0]]
faults:
  - {at: 48.3s, do: cut_region, region: south, for: 38.15s}
  - {at: 1m7.46s, do: starve, node: "leader:north", share: 0.5, for: 340ms}
  - {at: 1m7.96s, do: isolate, node: ["leader:north", "leader:south"], for: 260ms}
  - {at: 1m7.97s, do: clock, node: ["leader:north", 0, 1], by: -25h0m0s, for: 920ms}
  - {at: 1m8.47s, do: meter, hz: 49.0, for: 870ms}
  - {at: 50.92s, do: upgrade, node: 1, for: 1.13s}
  - {at: 53.92s, do: upgrade, node: 0, for: 1.37s}
  - {at: 56.92s, do: upgrade, node: 4, for: 1.06s}
  - {at: 59.92s, do: upgrade, node: 3, for: 70ms}
  - {at: 1m2.92s, do: upgrade, node: 2, for: 1.17s}
