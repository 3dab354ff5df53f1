name: whole-chaos-8597234656
seed: 8597234656
duration: 2m8s
cluster: {nodes: 5, zones: 3, zone_rtt: 2ms}
contract: {product: static, lease: 12s, sustain: 15m0s, cover_percent: 0}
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
  stuck: {share: 0.02}
network: {rtt: 10ms, rtt_p99: 75ms, loss: 0.03, duplicate: 0.05}
frequency:
  points: [[0s, 50.0], [1m0.21s, 50.0], [1m1.7s, 49.6], [1m6.23s, 49.6], [1m6.63s, 50.0], [1m12s, 50.0], [1m13.71s, 49.6], [1m18.21s, 49.6], [1m18.61s, 50.0]]
faults:
  - {at: 51.18s, do: cut_region, region: north, for: 14.19s}
  - {at: 1m7.85s, do: pause, node: [2, "leader:north"], for: 2.7s}
  - {at: 1m8.17s, do: kill, node: [2, "leader:south"], for: 13.34s}
  - {at: 1m8.64s, do: isolate, node: "zone:1", one_way: true, for: 10.76s}
  - {at: 1m12.65s, do: isolate, node: ["leader:south", "leader:north"], one_way: true, for: 2.56s}
  - {at: 1m16.71s, do: clock, node: all, by: -12s, for: 3.85s}
  - {at: 1m19.59s, do: kill, node: [2, 1], for: 390ms}
  - {at: 1m19.91s, do: pause, node: "leader:north", for: 3.12s}
