name: growth-chaos-5200110
seed: 5200110
duration: 2m24s
cluster: {nodes: 5, shard_size: 160}
contract: {product: droop, lease: 24s, sustain: 15m0s, cover_percent: 25}
regions:
  - {name: north, devices: 160, mw: 0.09}
  - {name: south, devices: 80, mw: 0.04}
  - {name: added, devices: 0, mw: 0.0}
fleet:
  mix: {battery: 0.4, water_heater: 0.35, ev_charger: 0.25}
  drift: 0.15
  noise_hz: 0.005
  chatty: {share: 0.01, factor: 20}
  clock: {skew: 1m0s, drift_ppm: 100.0}
network: {rtt: 10ms, rtt_p99: 75ms, loss: 0.01, duplicate: 0.005}
frequency:
  points: [[0s, 50.0], [5.3s, 50.0], [6.76s, 49.45], [9.74s, 49.45], [10.14s, 50.0], [14.19s, 50.0], [15.73s, 49.45], [18.87s, 49.45], [19.27s, 50.0]]
faults:
  - {at: 11.53s, do: starve, node: ["leader:south", 3], share: 0.5, for: 14.42s}
  - {at: 11.56s, do: meter, by: -1h0m0s, for: 23.59s}
  - {at: 12.04s, do: pause, node: [1, 2], for: 570ms}
  - {at: 20.65s, do: kill, node: "leader:north", for: 290ms}
  - {at: 21.05s, do: rollback, node: [1, 2], age: 3.03s, for: 12.89s}
amendments:
  - at: 1m11s
    mw:
      added: 0.016
growth:
  - at: 12.19s
    enroll: {added: 40, north: 9}
  - at: 18.72s
    enroll: {north: 80}
  - at: 19.97s
    move: {from: north, to: south, devices: 21}
  - at: 20.44s
    move: {from: south, to: added, devices: 11}
