# Two regions swap products that differ only in how long they last, while the homes with the long one are cut off.
name: long-for-short
duration: 330s
contract: {lease: 60s}
fleet: {mix: {battery: 1, water_heater: 0, ev_charger: 0}}
regions:
  - {name: north, devices: 150, mw: 0.05, product: &long {name: long, nominal_hz: 50, trigger_hz: 49.7, release_hz: 49.75, manner: timed, endurance_s: 150}}
  - {name: south, devices: 150, mw: 0.05, product: nordic-ffr}
frequency: {points: [[0s, 50], [30s, 50], [30.5s, 49.6], [35s, 49.6], [35.5s, 50]]}
faults: [{at: 3s, do: cut_region, region: north, for: 40s}]
amendments: [{at: 4s, products: {north: nordic-ffr, south: *long}}]
