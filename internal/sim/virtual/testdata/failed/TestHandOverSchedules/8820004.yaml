name: hand-over-8820004
seed: 8820004
duration: 3m10s
cluster: {nodes: 5}
contract: {product: droop, lease: 12s, sustain: 15m0s, cover_percent: 100}
regions:
  - {name: north, devices: 100, mw: 0.06}
  - {name: south, devices: 70, mw: 0.04}
  - {name: east, devices: 70, mw: 0.03}
fleet:
  mix: {battery: 0.4, water_heater: 0.35, ev_charger: 0.25}
  drift: 0.15
  noise_hz: 0.005
  chatty: {share: 0.0, factor: 1}
  clock: {skew: 0s, drift_ppm: 0.0}
network: {rtt: 0s, rtt_p99: 0s, loss: 0.0, duplicate: 0.0}
frequency:
  points: [[0s, 50.0], [1m1s, 50.0], [1m1.5s, 49.6], [1m3s, 49.6], [1m3.5s, 50.0], [1m12s, 50.0], [1m12.5s, 49.79], [1m14s, 49.79], [1m14.5s, 50.0], [1m52s, 50.0], [1m52.5s, 49.81], [2m9s, 49.81], [2m9.5s, 50.0]]
faults:
  - {at: 28.512s, do: cut_region, region: north, for: 1m2s}
  - {at: 1m31.346s, do: cut_region, region: north, lose: replies, for: 36s}
  - {at: 1m45.191s, do: cut_region, region: south, share: 0.3, for: 11s}
  - {at: 2m2.131s, do: cut_region, region: south, share: 0.8, for: 2s}
  - {at: 27.413s, do: reboot_devices, region: south, share: 1.0, for: 20s}
  - {at: 1m43.825s, do: reboot_devices, region: south, share: 0.2, for: 5s}
  - {at: 1m1.819s, do: pause, node: "leader:north", for: 24s}
