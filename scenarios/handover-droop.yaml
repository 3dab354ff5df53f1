# The largest region is cut off under droop, where its staircase must fit under the line as it thins out.
name: handover-droop
seed: 45
duration: 190s
cluster: {nodes: 5}
contract: {product: droop, lease: 120s, sustain: 15m, cover_percent: 100}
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
fleet:
  drift: 0.15
  noise_hz: 0.005
  chatty: {share: 0.01, factor: 20}
  clock: {skew: 1m, drift_ppm: 100}
network: {rtt: 120ms, rtt_p99: 900ms, loss: 0.01, duplicate: 0.005, sticky: 0.8, burst: 2s, rebind: 10m}
frequency:
  points: [[0s, 50.0]]
faults:
  - {at: 10s, do: cut_region, region: north, for: 145s}
