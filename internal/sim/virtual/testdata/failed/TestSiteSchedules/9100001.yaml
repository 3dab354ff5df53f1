name: site-9100001
seed: 9100001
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
  points: [[0s, 50.0], [1m41s, 50.0], [1m41.5s, 49.6], [1m47s, 49.6], [1m47.5s, 50.0]]
faults:
  - {at: 35.857s, do: kill, node: [7, 3, 8, 5], for: 14s}
  - {at: 1m2.662s, do: pause, node: [4, 2, 7, 3], for: 40s}
amendments:
  - at: 21s
    for: 20s
    mw:
      north: 0.03
      west: 0.06
