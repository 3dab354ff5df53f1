name: site-5100007
seed: 5100007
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
  points: [[0s, 50.0], [1m29s, 50.0], [1m29.5s, 49.6], [1m35s, 49.6], [1m35.5s, 50.0]]
faults:
  - {at: 38.844s, do: isolate, node: [4, 8, 6, 5], one_way: true, for: 40s}
  - {at: 1m32.823s, do: isolate, node: [2, 3, 4, 0], one_way: true, for: 28s}
