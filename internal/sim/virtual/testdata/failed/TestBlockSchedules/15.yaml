name: block-15
seed: 15
duration: 2m38s
cluster: {nodes: 5}
contract: {product: static, lease: 12s, sustain: 15m0s, cover_percent: 100}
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
  points: [[0s, 50.0], [1m0s, 50.0], [1m0.5s, 49.5], [1m4s, 49.5], [1m4.5s, 50.0]]
faults:
  - {at: 52s, do: meter, by: -40s, for: 19s}
amendments:
  - at: 58s
    for: 27s
    product: droop
    mw:
      north: 0.07
      south: 0.04
