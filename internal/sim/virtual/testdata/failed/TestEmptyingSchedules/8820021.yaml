name: growth-chaos-8820021
seed: 8820021
duration: 2m28s
cluster: {nodes: 5, zones: 3, zone_rtt: 80ms, shard_size: 160}
contract: {product: static, lease: 12s, sustain: 15m0s, cover_percent: 25}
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
  unsteady: {share: 1.0}
network: {rtt: 10ms, rtt_p99: 75ms, loss: 0.08, duplicate: 0.005}
frequency:
  points: [[0s, 50.0], [3.74s, 50.0], [5.37s, 49.7], [9.95s, 49.7], [10.35s, 50.0], [20.15s, 50.0], [21.26s, 49.7], [23.48s, 49.7], [23.88s, 50.0]]
faults:
  - {at: 11.54s, do: isolate, node: 3, for: 14.76s}
  - {at: 11.9s, do: isolate, node: "zone:1", for: 3.55s}
  - {at: 12.15s, do: isolate, node: "zone:0", for: 14.42s}
  - {at: 12.33s, do: kill, node: all, for: 490ms}
  - {at: 12.34s, do: kill, node: "leader:north", for: 3.4s}
  - {at: 19.52s, do: isolate, node: [2, "leader:north"], one_way: true, for: 1s}
  - {at: 31.56s, do: clock, node: 4, by: 1h0m0s, for: 3.59s}
  - {at: 10ms, do: upgrade, node: 1, for: 530ms}
  - {at: 2.99s, do: upgrade, node: 3, for: 190ms}
  - {at: 5.97s, do: upgrade, node: 2, for: 1s}
  - {at: 8.95s, do: upgrade, node: 0, for: 970ms}
  - {at: 11.93s, do: upgrade, node: 4, for: 140ms}
amendments:
  - at: 38.52s
    mw:
      added: 0.016
growth:
  - at: 16.37s
    enroll: {added: 40, north: 9}
  - at: 21.31s
    move: {from: north, to: south, devices: 21}
  - at: 22.92s
    enroll: {north: 80}
  - at: 23.52s
    move: {from: south, to: added, devices: 11}
  - at: 23.52s
    move: {from: added, to: south, devices: 51}
  - at: 23.52s
    move: {from: north, to: added, devices: 40}
