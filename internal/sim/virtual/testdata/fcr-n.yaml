# Batteries follow FCR-N's line through a dip, a fall of its sale and a cut that outlasts their leases.
name: fcr-n-short
seed: 64
duration: 9m
contract: {product: nordic-fcr-d-up, lease: 60s}
regions: [{name: north, devices: 40, mw: 0.01}, {name: south, devices: 30, mw: 0.005}]
fleet:
  homes: measured
  start: "11:00"
  mix: {battery: 1, water_heater: 0, ev_charger: 0}
  managed: {spot: 0.5, self_consumption: 0.5, continuous: true, charge: 0.5}
network: {rtt: 120ms, rtt_p99: 900ms, loss: 0.01}
frequency:
  points: [[0s, 50], [90s, 49.95], [120s, 50.08], [150s, 49.96], [153s, 49.6], [165s, 49.7], [170s, 49.97], [200s, 50.07], [260s, 49.93], [330s, 50.05], [360s, 50]]
continuous:
  product: nordic-fcr-n
  sales:
    - {at: 80s, for: 100s, mw: {north: 0.02, south: 0.01}}
    - {at: 3m, for: 2m30s, mw: {north: 0.014, south: 0.005}}
faults:
  - {at: 220s, for: 80s, do: cut_region, region: south}
