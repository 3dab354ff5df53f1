# The fleet of scenarios/storm.yaml. `measure` puts this before each file that has no regions.
regions:
  - {name: north, devices: 72000, mw: 54}
  - {name: central, devices: 54000, mw: 40.5}
  - {name: south, devices: 36000, mw: 27}
  - {name: east, devices: 26000, mw: 19.5}
  - {name: west, devices: 20000, mw: 15}
  - {name: coast, devices: 14000, mw: 10.5}
  - {name: valley, devices: 10000, mw: 7.5}
  - {name: uplands, devices: 6000, mw: 4.5}
  - {name: islands, devices: 2000, mw: 1.5}
