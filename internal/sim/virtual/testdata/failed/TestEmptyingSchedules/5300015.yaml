name: growth-chaos-5300015
seed: 5300015
duration: 3m17s
cluster: {nodes: 5, zones: 3, zone_rtt: 80ms, shard_size: 160}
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
network: {rtt: 40ms, rtt_p99: 300ms, loss: 0.03, duplicate: 0.005}
frequency:
  points: [[0s, 50.0], [4.3s, 50.0], [6.1s, 49.6], [10.16s, 49.6], [10.56s, 50.0], [19.22s, 50.0], [20.11s, 49.45], [23.8s, 49.45], [24.2s, 50.0]]
faults:
  - {at: 2.08s, do: clock, node: 2, by: 25h0m0s, for: 8.45s}
  - {at: 2.29s, do: clock, node: all, by: -1m30s, for: 12.14s}
  - {at: 5.68s, do: isolate, node: "leader:south", for: 3.31s}
  - {at: 11.99s, do: clock, node: all, by: 1h0m0s, for: 1.42s}
  - {at: 22.51s, do: rollback, node: ["leader:south", 1], age: 1.79s, for: 3.87s}
  - {at: 25s, do: starve, node: "zone:0", share: 0.5, for: 4.4s}
  - {at: 25.82s, do: clock, node: [3, 0, 2], by: 25h0m0s, for: 360ms}
  - {at: 20.72s, do: reboot_meter, for: 11.31s}
amendments:
  - at: 37.51s
    mw:
      added: 0.016
growth:
  - at: 8.23s
    enroll: {added: 40, north: 9}
  - at: 10.34s
    move: {from: north, to: south, devices: 21}
  - at: 15.35s
    enroll: {north: 80}
  - at: 22.51s
    move: {from: south, to: added, devices: 11}
  - at: 22.51s
    move: {from: added, to: south, devices: 51}
  - at: 22.51s
    move: {from: north, to: added, devices: 40}
