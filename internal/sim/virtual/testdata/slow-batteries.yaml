# Two in three of the measured batteries that pass the probe are slow. The north needs them for its FCR-D, and the south's
# FFR must do without. After a first dip the north turns to a smaller share of FFR too, and a second dip follows.
name: slow-batteries
seed: 3
duration: 150s
contract: {product: nordic-fcr-d-up, lease: 24s}
regions:
  - {name: north, devices: 200, mw: 0.25}
  - {name: south, devices: 200, mw: 0.06, product: nordic-ffr}
fleet:
  homes: measured
  start: "13:00"
  mix: {battery: 1, water_heater: 0, ev_charger: 0}
frequency:
  points: [[0s, 50], [5s, 50], [6s, 49.5], [10s, 49.5], [12s, 50], [110s, 50], [111s, 49.6], [114s, 49.6], [115s, 50]]
amendments:
  - {at: 75s, product: nordic-ffr, mw: {north: 0.06}}
faults:
  - {at: 9s, do: kill, node: 1, for: 10s}
