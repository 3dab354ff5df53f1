# Eight storms, with a fault at the peak of each that is best dealt by separate machines.
# There, each kill is a loss of power, and each isolation is made in the network.
name: machines-faults
seed: 21
duration: 270s
cluster: {nodes: 5}
contract: {product: static, lease: 120s, sustain: 15m}
regions:
  - {name: north, devices: 30000, mw: 22.5}
  - {name: central, devices: 18000, mw: 13.5}
  - {name: south, devices: 10000, mw: 7.5}
  - {name: islands, devices: 2000, mw: 1.5}
fleet:
  drift: 0.15
  noise_hz: 0.005
  chatty: {share: 0.01, factor: 20}
  clock: {skew: 1m, drift_ppm: 100}
network: {rtt: 120ms, rtt_p99: 900ms, loss: 0.01, duplicate: 0.005}
frequency:
  points: [[0s, 50.0],
    [10s, 50.0], [12s, 49.6], [18s, 49.6], [18.4s, 50.0],
    [40s, 50.0], [42s, 49.6], [48s, 49.6], [48.4s, 50.0],
    [70s, 50.0], [72s, 49.6], [78s, 49.6], [78.4s, 50.0],
    [100s, 50.0], [102s, 49.6], [108s, 49.6], [108.4s, 50.0],
    [130s, 50.0], [132s, 49.6], [138s, 49.6], [138.4s, 50.0],
    [160s, 50.0], [162s, 49.6], [168s, 49.6], [168.4s, 50.0],
    [190s, 50.0], [192s, 49.6], [198s, 49.6], [198.4s, 50.0],
    [220s, 50.0], [222s, 49.6], [228s, 49.6], [228.4s, 50.0]]
faults:
  - {at: 19.6s, do: kill, node: 0, for: 5s}
  - {at: 49.6s, do: kill, node: [1, 2, 3], for: 5s}
  - {at: 79.6s, do: kill, node: all, for: 5s}
  - {at: 109.6s, do: isolate, node: 0, one_way: true, for: 10s}
  - {at: 139.6s, do: isolate, node: [0, 1, 2, 3], one_way: true, for: 10s}
  - {at: 169.6s, do: isolate, node: [1, 2, 3], one_way: true, for: 10s}
  - {at: 199.6s, do: clock, node: 0, by: 1h, for: 15s}
  - {at: 229.6s, do: clock, node: 4, by: -25h, for: 15s}
