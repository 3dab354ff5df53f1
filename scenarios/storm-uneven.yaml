# The storm over the home network, on machines that differ threefold. Five even ones with the same
# total would have packets_per_s: [300000]. journal/uneven-machines.md compares the two.
name: storm-uneven
seed: 51
duration: 50s
cluster: {nodes: 5, packets_per_s: [135000, 405000, 270000, 345000, 345000]}
contract: {product: static, lease: 120s, sustain: 15m}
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
network: {rtt: 120ms, rtt_p99: 900ms, loss: 0.01, duplicate: 0.005}
frequency:
  points: [[0s, 50.0], [10s, 50.0], [12s, 49.6], [18s, 49.6], [18.4s, 50.0]]
