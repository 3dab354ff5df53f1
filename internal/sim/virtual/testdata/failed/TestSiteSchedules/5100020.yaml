name: site-5100020
seed: 5100020
duration: 3m0s
cluster: {nodes: 9, zones: 3}
contract: {product: static, lease: 12s, sustain: 15m0s, cover_percent: 100}
regions:
  - {name: north, devices: 90, mw: 0.05}
  - {name: south, devices: 90, mw: 0.05}
  - {name: east, devices: 90, mw: 0.05}
  - {name: west, devices: 90, mw: 0.05}
fleet:
  mix: {battery: 0.4, water_heater: 0.35, ev_charger: 0.25}
  drift: 0.15
  noise_hz: 0.005
  chatty: {share: 0.0, factor: 1}
  clock: {skew: 0s, drift_ppm: 0.0}
network: {rtt: 0s, rtt_p99: 0s, loss: 0.0, duplicate: 0.0}
frequency:
  points: [[0s, 50.0], [1m6s, 50.0], [1m6.5s, 49.6], [1m12s, 49.6], [1m12.5s, 50.0]]
faults:
  - {at: 40.077s, do: kill, node: [7, 6, 5, 0], for: 40s}
  - {at: 1m32.533s, do: isolate, node: [2, 1, 3, 7], for: 28s}
  - {at: 38s, do: cut_region, region: north, for: 33s}
amendments:
  - at: 1m2s
    mw:
      north: 0.03
      west: 0.03
