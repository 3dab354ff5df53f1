# The meter is dead for one dip, then shows a dip that never was, and then dates a true one 20 s early.
name: wrong-meter
duration: 80s
contract: {product: static, lease: 24s}
regions:
  - {name: north, devices: 300, mw: 0.21}
  - {name: south, devices: 300, mw: 0.18}
network: {rtt: 120ms, rtt_p99: 900ms, loss: 0.01, duplicate: 0.05}
frequency:
  points: [[0s, 50.0], [6s, 50.0], [7s, 49.6], [11s, 49.6], [11.4s, 50.0],
    [40s, 50.0], [41s, 49.5], [45s, 49.5], [45.4s, 50.0]]
faults:
  - {at: 4s, do: meter, for: 12s}
  - {at: 20s, do: meter, hz: 49.7, for: 5s}
  - {at: 38s, do: meter, by: -20s, for: 12s}
