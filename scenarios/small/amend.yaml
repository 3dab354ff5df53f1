# The contract shrinks, grows, moves south as a leader dies, has a droop block that starts and ends by itself, and turns to droop.
name: amend
seed: 35
duration: 95s
contract: {product: static, lease: 12s, sustain: 15m}
regions:
  - {name: north, devices: 1200, mw: 0.9}
  - {name: south, devices: 1070, mw: 0.6} # enough for 0.8 MW of droop, which cars cannot serve
network: {rtt: 120ms, rtt_p99: 900ms, loss: 0.01, duplicate: 0.005}
frequency:
  points: [[0s, 50.0], [80s, 50.0], [82s, 49.45], [85s, 49.45], [88s, 50.0]]
amendments:
  - {at: 2s, mw: {north: 0.6, south: 0.4}}
  - {at: 14s, mw: {north: 1.0, south: 0.5}}
  - {at: 26s, mw: {north: 0.7, south: 0.8}}
  - {at: 38s, for: 14s, product: droop, mw: {north: 1.0, south: 0.5}}
  - {at: 64s, product: droop}
faults:
  - {at: 26.5s, do: kill, node: "leader:north", for: 5s}
