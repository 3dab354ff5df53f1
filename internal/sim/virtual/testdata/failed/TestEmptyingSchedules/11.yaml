name: growth-chaos-11
seed: 11
duration: 4m33s
cluster: {nodes: 5, shard_size: 160}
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
  stuck: {share: 0.02}
network: {rtt: 40ms, rtt_p99: 300ms, loss: 0.01, duplicate: 0.005, sticky: 0.8, burst: 2s, rebind: 10m0s}
frequency:
  points: [[0s, 50.0], [4.81s, 50.0], [6.55s, 49.6], [10.32s, 49.6], [10.72s, 50.0]]
faults:
  - {at: 1.08s, do: clock, node: "leader:north", by: 1h0m0s, for: 7.29s}
  - {at: 10.33s, do: isolate, node: [1, "leader:south"], one_way: true, for: 2.62s}
amendments:
  - at: 26.83s
    mw:
      added: 0.016
growth:
  - at: 7.13s
    enroll: {added: 40, north: 9}
  - at: 9.71s
    move: {from: south, to: added, devices: 11}
  - at: 11.25s
    move: {from: north, to: south, devices: 21}
  - at: 11.83s
    enroll: {north: 80}
  - at: 11.83s
    move: {from: added, to: south, devices: 51}
  - at: 11.83s
    move: {from: north, to: added, devices: 40}
