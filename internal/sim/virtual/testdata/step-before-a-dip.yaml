# Managed batteries whose optimisers step to charging at 11:00, a moment before a short dip.
name: step-before-a-dip
seed: 63
duration: 90s
contract: {product: nordic-fcr-d-up, lease: 60s}
regions: [{name: north, devices: 300, mw: 0.15}]
fleet:
  homes: measured
  start: "10:59"
  mix: {battery: 1, water_heater: 0, ev_charger: 0}
  managed:
    spot: 0.6
    self_consumption: 0.3
    prices: [50, 50, 50, 50, 50, 50, 50, 50, 50, 50, 160, 10, 20, 50, 50, 50, 50, 50, 140, 50, 50, 50, 50, 50]
frequency: {points: [[0s, 50], [55s, 50], [57s, 49.6], [61s, 49.6], [62s, 50]]}
