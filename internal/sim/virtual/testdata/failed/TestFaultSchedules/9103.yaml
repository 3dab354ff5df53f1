name: whole-9103
seed: 9103
duration: 1m21s
cluster: {nodes: 5}
contract: {product: droop, lease: 2m0s, sustain: 15m0s, cover_percent: 25}
regions:
  - {name: north, devices: 200, mw: 0.14}
  - {name: south, devices: 120, mw: 0.07}
fleet:
  mix: {battery: 0.4, water_heater: 0.35, ev_charger: 0.25}
  drift: 0.15
  noise_hz: 0.005
  chatty: {share: 0.01, factor: 20}
  clock: {skew: 1m0s, drift_ppm: 100.0}
  hostile: {share: 0.02}
network: {rtt: 40ms, rtt_p99: 300ms, loss: 0.03, duplicate: 0.05}
frequency:
  points: [[0s, 50.0], [5.38s, 50.0], [6.38s, 49.7], [10.42s, 49.7], [10.82s, 50.0]]
faults:
  - {at: 2.24s, do: clock, node: all, by: -72h0m0s, for: 4.05s}
  - {at: 7.41s, do: rollback_devices, age: 37.77s, share: 1.0, for: 2.87s}
  - {at: 10.86s, do: clock, node: ["leader:north", 4], by: 72h0m0s, for: 4.53s}
  - {at: 11.91s, do: rollback_devices, age: 9.11s, region: north, share: 0.02, for: 8.16s}
  - {at: 15.98s, do: clock, node: all, by: 40s, for: 710ms}
