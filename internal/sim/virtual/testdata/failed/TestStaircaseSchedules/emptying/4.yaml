name: growth-chaos-4
seed: 4
duration: 5m23s
cluster: {nodes: 5, zones: 3, zone_rtt: 80ms, shard_size: 160}
contract: {product: droop, lease: 24s, sustain: 1m0s, cover_percent: 25}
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
  unsteady: {share: 0.3}
network: {rtt: 120ms, rtt_p99: 900ms, loss: 0.08, duplicate: 0.005}
frequency:
  points: [[0s, 50.0], [4.89s, 50.0], [5.41s, 49.7], [41.97s, 49.7], [42.37s, 50.0], [49.68s, 50.0], [50.38s, 49.7], [55.11s, 49.7], [55.51s, 50.0]]
faults:
  - {at: 860ms, do: meter, hz: 50.0, for: 51.89s}
  - {at: 42.83s, do: meter, for: 22.49s}
  - {at: 43.03s, do: starve, node: "leader:south", share: 0.5, for: 310ms}
  - {at: 43.83s, do: kill, node: ["leader:south", 3], for: 2.88s}
  - {at: 51.05s, do: starve, node: "zone:1", share: 0.9, for: 380ms}
amendments:
  - at: 1m16.09s
    mw:
      added: 0.016
growth:
  - at: 42.45s
    move: {from: north, to: south, devices: 21}
  - at: 55.24s
    enroll: {added: 40, north: 9}
  - at: 56s
    move: {from: south, to: added, devices: 11}
  - at: 1m1.09s
    enroll: {north: 80}
  - at: 1m1.09s
    move: {from: added, to: south, devices: 51}
  - at: 1m1.09s
    move: {from: north, to: added, devices: 40}
