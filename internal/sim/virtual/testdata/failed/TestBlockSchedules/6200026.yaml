name: block-6200026
seed: 6200026
duration: 2m24s
cluster: {nodes: 10}
contract: {product: droop, lease: 12s, sustain: 15m0s, cover_percent: 25}
regions:
  - {name: north, devices: 100, mw: 0.06}
  - {name: south, devices: 70, mw: 0.04}
fleet:
  mix: {battery: 0.4, water_heater: 0.35, ev_charger: 0.25}
  drift: 0.15
  noise_hz: 0.005
  chatty: {share: 0.0, factor: 1}
  clock: {skew: 0s, drift_ppm: 0.0}
network: {rtt: 0s, rtt_p99: 0s, loss: 0.0, duplicate: 0.0}
frequency:
  points: [[0s, 50.0], [43s, 50.0], [43.5s, 49.6], [53s, 49.6], [53.5s, 50.0]]
faults:
  - {at: 42s, do: isolate, node: [0, 1, 2], for: 15s}
amendments:
  - at: 44s
    for: 29s
    product: static
    mw:
      north: 0.035
      south: 0.04
