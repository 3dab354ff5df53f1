# 60% of the devices in one region.
name: uneven
duration: 10s
fleet: {drift: 0.15, noise_hz: 0.005, chatty: {share: 0.01, factor: 20}, clock: {skew: 1m, drift_ppm: 100}}
frequency: {points: [[2s, 50.0], [2.5s, 49.6], [3.75s, 49.6], [4.15s, 50.0]]} # released at 5 s
regions:
  - {name: north, devices: 144000, mw: 108}
  - {name: central, devices: 30000, mw: 22.5}
  - {name: south, devices: 20000, mw: 15}
  - {name: east, devices: 15000, mw: 11.25}
  - {name: west, devices: 12000, mw: 9}
  - {name: coast, devices: 8000, mw: 6}
  - {name: valley, devices: 6000, mw: 4.5}
  - {name: uplands, devices: 3000, mw: 2.25}
  - {name: islands, devices: 2000, mw: 1.5}
