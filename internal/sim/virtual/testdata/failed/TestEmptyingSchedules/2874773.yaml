name: growth-chaos-2874773
seed: 2874773
duration: 4m48s
cluster: {nodes: 5, shard_size: 160}
contract: {product: static, lease: 24s, sustain: 1m0s, cover_percent: 25}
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
  stuck: {share: 0.02}
  unsteady: {share: 0.3}
network: {rtt: 10ms, rtt_p99: 75ms, loss: 0.01, duplicate: 0.005, sticky: 0.8, burst: 2s, rebind: 30s}
frequency:
  points: [[0s, 50.0], [3.17s, 50.0], [4.79s, 49.7], [22.13s, 49.7], [22.53s, 50.0]]
faults:
  - {at: 23.17s, do: rollback, node: "leader:south", age: 21.89s, for: 1.48s}
  - {at: 25.48s, do: starve, node: "leader:north", share: 0.9, for: 190ms}
  - {at: 28.19s, do: meter, by: 25h0m0s, for: 1.45s}
  - {at: 28.77s, do: rollback, node: 1, age: 460ms, for: 3.63s}
  - {at: 14.47s, do: upgrade, node: 4, for: 1.19s}
  - {at: 17.47s, do: upgrade, node: 3, for: 940ms}
  - {at: 20.47s, do: upgrade, node: 2, for: 510ms}
  - {at: 23.47s, do: upgrade, node: 1, for: 1.42s}
  - {at: 26.47s, do: upgrade, node: 0, for: 480ms}
amendments:
  - at: 41.61s
    mw:
      added: 0.016
growth:
  - at: 21.8s
    move: {from: north, to: south, devices: 21}
  - at: 23.33s
    enroll: {added: 40, north: 9}
  - at: 23.33s
    move: {from: south, to: added, devices: 11}
  - at: 26.61s
    enroll: {north: 80}
  - at: 26.61s
    move: {from: added, to: south, devices: 51}
  - at: 26.61s
    move: {from: north, to: added, devices: 40}
