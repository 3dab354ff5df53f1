# Batteries keep their day jobs while FCR-D is sold from them. By 05:00 self-consumption has emptied most, so they must
# charge for the first block. At 07:00 the second is larger, just as the dearest hours make the optimisers export.
# It needs no recording. Most of it is waiting, so the tests play it in virtual time.
name: shared-battery
seed: 63
duration: 2h45m
cluster: {nodes: 5}
contract: {product: nordic-fcr-d-up, lease: 120s}
regions:
  - {name: north, devices: 600, mw: 0}
  - {name: south, devices: 400, mw: 0}
fleet:
  homes: measured
  start: "05:00"
  mix: {battery: 1, water_heater: 0, ev_charger: 0}
  managed:
    spot: 0.5
    self_consumption: 0.5
    prices: [30, 25, 20, 22, 28, 40, 70, 160, 140, 90, 70, 55, 45, 42, 48, 60, 90, 120, 130, 110, 90, 65, 50, 38]
  noise_hz: 0.005
  clock: {skew: 1m, drift_ppm: 100}
network: {rtt: 120ms, rtt_p99: 900ms, loss: 0.01, duplicate: 0.005}
frequency:
  points: [[0s, 50], [70m, 50], [70m5s, 49.6], [72m, 49.7], [73m, 50],
    [119m, 50], [119m20s, 49.85], [121m, 49.85], [121m30s, 50],
    [135m, 50], [135m5s, 49.45], [139m, 49.6], [140m, 50]]
amendments:
  - {at: 1h, for: 30m, mw: {north: 0.15, south: 0.1}}
  - {at: 1h45m, for: 1h15m, mw: {north: 0.25, south: 0.16}}
