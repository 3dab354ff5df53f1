# The partition again, but it is the south's shard that loses its majority, and no other.
# Listed first, the south has shard 1, which sits on nodes 5 to 9. No other group has both ends of that run.
name: no-majority
seed: 22
duration: 22m
cluster: {nodes: 11}
contract: {product: static, lease: 120s, sustain: 15m}
regions:
  - {name: south, devices: 36000, mw: 27}
  - {name: north, devices: 72000, mw: 54}
  - {name: central, devices: 54000, mw: 40.5}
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
  points: [[0s, 50.0], [60s, 50.0], [62s, 49.6], [70s, 49.6], [70.4s, 50.0],
    [600s, 50.0], [603s, 49.45], [615s, 49.45], [615.5s, 50.0]]
faults:
  - {at: 30s, do: kill, node: [5, 7, 9], for: 20m}
