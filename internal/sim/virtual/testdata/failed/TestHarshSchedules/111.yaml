name: brief-chaos-4294967407
seed: 4294967407
duration: 2m19s
cluster: {nodes: 5}
contract: {product: static, lease: 24s, sustain: 15m0s, cover_percent: 100}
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
network: {rtt: 120ms, rtt_p99: 900ms, loss: 0.01, duplicate: 0.005, sticky: 0.8, burst: 2s, rebind: 10m0s}
frequency:
  points: [[0s, 50.0], [58.65s, 50.0], [1m0.63s, 49.7], [1m4.7s, 49.7], [1m5.1s, 50.0]]
faults:
  - {at: 39.23s, do: cut_region, region: north, for: 38.92s}
  - {at: 58.47s, do: pause, node: 1, for: 15.47s}
  - {at: 1m1.58s, do: isolate, node: "leader:north", one_way: true, for: 1.54s}
  - {at: 1m5.75s, do: clock, node: ["leader:north", "leader:south"], by: -12s, for: 90ms}
  - {at: 1m6.71s, do: clock, node: ["leader:north", 0], by: -40s, for: 220ms}
  - {at: 1m6.93s, do: clock, node: all, by: -40s, for: 2.61s}
