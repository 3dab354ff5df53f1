# The same batteries sell FCR-N and FCR-D. They have 45 minutes to get their charge ready, and then follow the line through
# a killed leader, a dip in which the sale changes, and a cut that outlasts the south's leases.
# It needs no recording. Most of it is waiting, so the tests play it in virtual time.
name: fcr-n
seed: 64
duration: 1h19m
cluster: {nodes: 5}
contract: {product: nordic-fcr-d-up, lease: 120s, cover_percent: 50}
regions:
  - {name: north, devices: 210, mw: 0}
  - {name: south, devices: 90, mw: 0}
fleet:
  homes: measured
  start: "13:00"
  mix: {battery: 1, water_heater: 0, ev_charger: 0}
  managed: {spot: 0.5, self_consumption: 0.5, continuous: true}
  clock: {skew: 1m, drift_ppm: 100}
network: {rtt: 120ms, rtt_p99: 900ms, loss: 0.01, duplicate: 0.005}
frequency:
  points: [[0s, 50], [45m, 50], [47m, 49.94], [50m, 50.07], [52m, 49.92], [55m, 50.03], [59m50s, 49.97], [59m55s, 49.6],
    [60m30s, 49.7], [61m, 50.02], [63m, 50.11], [65m, 49.95], [68m, 50.04], [69m, 49.96], [69m5s, 49.75], [69m30s, 49.98],
    [72m, 50.05], [75m, 50]]
amendments:
  - {at: 45m, for: 45m, mw: {north: 0.07, south: 0.025}}
continuous:
  product: nordic-fcr-n
  sales:
    - {at: 45m, for: 15m, mw: {north: 0.07, south: 0.025}}
    - {at: 1h, for: 15m, mw: {north: 0.05, south: 0.02}}
faults:
  - {at: 51m, for: 20s, do: kill, node: "leader:north"}
  - {at: 63m, for: 4m, do: cut_region, region: south}
