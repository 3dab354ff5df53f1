name: site-2493567
seed: 2493567
duration: 3m0s
cluster: {nodes: 9, zones: 3}
contract: {product: static, lease: 12s, sustain: 15m0s, cover_percent: 25}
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
  points: [[0s, 50.0]]
faults:
  - {at: 37.64s, do: pause, node: [3, 7, 5, 0], for: 30s}
  - {at: 1m9.872s, do: pause, node: [5, 8, 1, 2], for: 17s}
  - {at: 1m32.382s, do: pause, node: [5, 2, 6, 1], for: 15s}
  - {at: 1s, do: cut_region, region: west, for: 44s}
amendments:
  - at: 54s
    for: 20s
    mw:
      north: 0.03
      west: 0.03
