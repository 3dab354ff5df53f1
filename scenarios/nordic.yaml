# The Nordic grid on 1 June 2026, as measured: a fall, then a minute within 40 mHz of the threshold.
# The recording ends at 49.83 Hz and that value holds, so the run ends before any release.
name: nordic
seed: 21
duration: 100s
cluster: {nodes: 5}
contract: {product: droop, lease: 120s, sustain: 15m}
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
  csv: {path: ../data/nordic-2026-06-01.csv}
