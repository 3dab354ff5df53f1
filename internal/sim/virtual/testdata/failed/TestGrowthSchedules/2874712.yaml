name: growth-chaos-2874712
seed: 2874712
duration: 4m37s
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
  stuck: {share: 0.005}
network: {rtt: 40ms, rtt_p99: 300ms, loss: 0.01, duplicate: 0.005}
frequency:
  points: [[0s, 50.0], [4.84s, 50.0], [6.56s, 49.6], [9.12s, 49.6], [9.52s, 50.0]]
faults:
  - {at: 1.62s, do: clock, node: [3, "leader:north"], by: 12s, for: 23.16s}
  - {at: 4.93s, do: clock, node: "leader:north", by: 1m30s, for: 19.55s}
  - {at: 10.54s, do: wipe, node: 4, for: 850ms}
  - {at: 10.7s, do: starve, node: ["leader:south", "leader:north"], share: 0.9, for: 610ms}
  - {at: 12.93s, do: pause, node: 2, for: 120ms}
  - {at: 2.42s, do: upgrade, node: 1, for: 1.46s}
  - {at: 5.42s, do: upgrade, node: 2, for: 240ms}
  - {at: 8.42s, do: upgrade, node: 4, for: 510ms}
  - {at: 11.42s, do: upgrade, node: 0, for: 910ms}
  - {at: 14.42s, do: upgrade, node: 3, for: 940ms}
amendments:
  - at: 30.58s
    mw:
      added: 0.016
growth:
  - at: 8.39s
    move: {from: north, to: south, devices: 21}
  - at: 8.44s
    enroll: {added: 40, north: 9}
  - at: 9s
    move: {from: south, to: added, devices: 11}
  - at: 15.58s
    enroll: {north: 80}
  - at: 15.58s
    move: {from: north, to: added, devices: 40}
  - at: 15.58s
    move: {from: added, to: south, devices: 51}
