# Sensors stick or drift, through two storms, and then one region's share moves to the other.
name: stuck-sensors
duration: 110s
contract: {product: static, lease: 24s, sustain: 10s}
regions:
  - {name: north, devices: 300, mw: 0.21}
  - {name: south, devices: 300, mw: 0.18}
network: {rtt: 120ms, rtt_p99: 900ms, loss: 0.01, duplicate: 0.05}
frequency:
  points: [[0s, 50.0], [6s, 50.0], [7s, 49.6], [11s, 49.6], [11.4s, 50.0],
    [40s, 50.0], [41s, 49.5], [45s, 49.5], [45.4s, 50.0]]
fleet:
  stuck: {share: 0.03}
amendments:
  - {at: 60s, mw: {north: 0.16, south: 0.2}}
