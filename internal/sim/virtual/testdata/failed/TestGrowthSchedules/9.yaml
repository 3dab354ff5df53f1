name: growth-chaos-9
seed: 9
duration: 5m3s
cluster: {nodes: 5, shard_size: 160}
contract: {product: static, lease: 12s, sustain: 1m0s, cover_percent: 25}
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
  unsteady: {share: 1.0}
network: {rtt: 10ms, rtt_p99: 75ms, loss: 0.01, duplicate: 0.005}
frequency:
  points: [[0s, 50.0], [1m0.7s, 50.0], [1m1.75s, 49.7], [1m46.72s, 49.7], [1m47.12s, 50.0]]
faults:
  - {at: 50.62s, do: cut_region, region: north, for: 28.38s}
  - {at: 1m9.96s, do: isolate, node: ["leader:north", 3], for: 410ms}
  - {at: 1m27.35s, do: reboot_devices, share: 0.2, for: 960ms}
amendments:
  - at: 2m28s
    mw:
      added: 0.016
growth:
  - at: 1m47.46s
    move: {from: north, to: south, devices: 21}
  - at: 1m47.5s
    enroll: {added: 40, north: 9}
  - at: 1m47.5s
    move: {from: south, to: added, devices: 11}
  - at: 1m53.73s
    enroll: {north: 80}
