# The contract changes under a running fleet: it shrinks, grows, moves from north to south, has a
# delivery block that starts and ends by itself, and turns to droop. Dips show what was really there.
name: amend
seed: 23
duration: 13m
cluster: {nodes: 5}
contract: {product: static, lease: 120s, sustain: 15m}
regions:
  - {name: north, devices: 72000, mw: 54}
  - {name: central, devices: 54000, mw: 40.5}
  - {name: south, devices: 48000, mw: 27} # enough for 36 MW of droop, which cars cannot serve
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
  points: [[0s, 50.0], [430s, 50.0], [432s, 49.6], [438s, 49.6], [438.4s, 50.0],
    [720s, 50.0], [730s, 49.45], [735s, 49.45], [755s, 50.0]]
amendments:
  - {at: 10s, mw: {north: 36, central: 27}}
  - {at: 130s, mw: {north: 63, central: 40.5}}
  - {at: 250s, mw: {north: 54, south: 36}}
  - {at: 370s, for: 2m, mw: {north: 40.5, east: 24, islands: 2}}
  - {at: 610s, product: droop}
