name: brief-chaos-6200014
seed: 6200014
duration: 2m36s
cluster: {nodes: 5, zones: 3, zone_rtt: 2ms}
contract: {product: droop, lease: 24s, sustain: 15m0s, cover_percent: 25}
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
network: {rtt: 40ms, rtt_p99: 300ms, loss: 0.03, duplicate: 0.005}
frequency:
  points: [[0s, 50.0], [1m0.42s, 50.0], [1m1.13s, 49.7], [1m23.86s, 49.7], [1m24.26s, 50.0], [1m35.24s, 50.0], [1m36.56s, 49.7], [1m39.98s, 49.7], [1m40.38s, 50.0]]
faults:
  - {at: 31.9s, do: cut_region, region: north, lose: requests, for: 53.74s}
  - {at: 1m7.97s, do: isolate, node: [0, 4], one_way: true, for: 11.15s}
  - {at: 1m25.22s, do: clock, node: "zone:2", by: -1m30s, for: 1.88s}
  - {at: 1m26.08s, do: rollback_devices, age: 1m11.51s, share: 0.02, for: 1.09s}
  - {at: 1m33.7s, do: meter, by: 40s, for: 13.73s}
  - {at: 1m35.46s, do: rollback_devices, age: 1.57s, region: south, share: 1.0, for: 290ms}
  - {at: 1m41.1s, do: meddle, for: 1.67s}
  - {at: 1m42.06s, do: isolate, node: [2, "leader:north"], one_way: true, for: 320ms}
  - {at: 1m42.08s, do: meter, hz: 49.82, for: 3.49s}
