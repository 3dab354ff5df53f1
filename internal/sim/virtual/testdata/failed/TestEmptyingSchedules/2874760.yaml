name: growth-chaos-2874760
seed: 2874760
duration: 3m17s
cluster: {nodes: 5, shard_size: 160}
contract: {product: static, lease: 24s, sustain: 15m0s, cover_percent: 25}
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
  unsteady: {share: 0.3}
network: {rtt: 120ms, rtt_p99: 900ms, loss: 0.01, duplicate: 0.05}
frequency:
  points: [[0s, 50.0], [4.17s, 50.0], [4.99s, 49.45], [7.31s, 49.45], [7.71s, 50.0], [15.01s, 50.0], [15.94s, 49.7], [20.33s, 49.7], [20.73s, 50.0]]
faults:
  - {at: 6.15s, do: clock, node: all, by: -1m30s, for: 27.14s}
  - {at: 8.42s, do: clock, node: "leader:north", by: 3s, for: 450ms}
  - {at: 8.77s, do: kill, node: 0, for: 300ms}
  - {at: 22.31s, do: kill, node: [4, 0], for: 400ms}
amendments:
  - at: 40.32s
    mw:
      added: 0.016
growth:
  - at: 7.67s
    move: {from: north, to: south, devices: 21}
  - at: 20.24s
    enroll: {added: 40, north: 9}
  - at: 20.24s
    move: {from: south, to: added, devices: 11}
  - at: 25.32s
    enroll: {north: 80}
  - at: 25.32s
    move: {from: added, to: south, devices: 51}
  - at: 25.32s
    move: {from: north, to: added, devices: 40}
