# Managed batteries in a dip that spans 11:00, when their optimisers would have them charge at their ratings.
name: shared-battery
seed: 63
duration: 110s
contract: {product: nordic-fcr-d-up, lease: 60s}
regions: [{name: north, devices: 300, mw: 0.03}]
fleet:
  homes: measured
  start: "10:59"
  mix: {battery: 1, water_heater: 0, ev_charger: 0}
  managed:
    spot: 0.6
    self_consumption: 0.3
    prices: [50, 50, 50, 50, 50, 50, 50, 50, 50, 50, 160, 10, 20, 50, 50, 50, 50, 50, 140, 50, 50, 50, 50, 50]
frequency: {points: [[0s, 50], [10s, 50], [12s, 49.6], [70s, 49.7], [75s, 50]]}
