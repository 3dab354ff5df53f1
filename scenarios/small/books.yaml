# All that dates a dip goes wrong, the meter and then every node's clock, while the operator asks for too much.
name: books
seed: 39
duration: 65s
contract: {product: static, lease: 24s, sustain: 15m}
regions:
  - {name: north, devices: 2400, mw: 1.8}
  - {name: south, devices: 1200, mw: 0.9}
  - {name: islands, devices: 400, mw: 0.3}
network: {rtt: 120ms, rtt_p99: 900ms, loss: 0.01, duplicate: 0.005}
frequency:
  points: [[0s, 50.0], [5s, 50.0], [6s, 49.6], [9s, 49.6], [9.4s, 50.0], [25s, 50.0], [26s, 49.5], [29s, 49.5], [29.4s, 50.0]]
faults:
  - {at: 0s, do: meddle, for: 35s}
  - {at: 3s, do: meter, by: -40s, for: 9s}
  - {at: 14s, do: meter, hz: 49.7, for: 3s}
  - {at: 23s, do: clock, node: all, by: 25h, for: 9s}
