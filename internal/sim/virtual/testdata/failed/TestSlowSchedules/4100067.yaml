name: brief-chaos-8594034659
seed: 8594034659
duration: 1m48s
cluster: {nodes: 5, zones: 3, zone_rtt: 2ms}
contract: {product: static, lease: 24s, sustain: 15m0s, cover_percent: 25}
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
network: {rtt: 120ms, rtt_p99: 900ms, loss: 0.01, duplicate: 0.05}
frequency:
  points: [[0s, 50.0], [3.72s, 50.0], [4.86s, 49.6], [28.78s, 49.6], [29.18s, 50.0], [41.15s, 50.0], [42.34s, 49.45], [45.89s, 49.45], [46.29s, 50.0]]
faults:
  - {at: 30.29s, do: isolate, node: [1, "leader:north"], one_way: true, for: 10.51s}
  - {at: 31.89s, do: isolate, node: "zone:1", one_way: true, for: 1.57s}
  - {at: 32.05s, do: meter, by: -40s, for: 21.28s}
  - {at: 47.5s, do: starve, node: "zone:2", share: 0.9, for: 3.41s}
  - {at: 48.17s, do: isolate, node: 1, for: 3.89s}
  - {at: 48.23s, do: starve, node: "zone:1", share: 0.5, for: 2.39s}
  - {at: 48.24s, do: kill, node: 3, for: 350ms}
amendments:
  - at: 11.91s
    for: 31.51s
    product: droop
    mw:
      north: 0.14
      south: 0.042
