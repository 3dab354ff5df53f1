name: whole-chaos-4294967436
seed: 4294967436
duration: 1m10s
cluster: {nodes: 5}
contract: {product: static, lease: 12s, sustain: 15m0s, cover_percent: 25}
regions:
  - {name: north, devices: 200, mw: 0.14}
  - {name: south, devices: 120, mw: 0.07}
fleet:
  mix: {battery: 0.4, water_heater: 0.35, ev_charger: 0.25}
  drift: 0.15
  noise_hz: 0.005
  chatty: {share: 0.01, factor: 20}
  clock: {skew: 1m0s, drift_ppm: 100.0}
  hostile: {share: 0.005}
network: {rtt: 40ms, rtt_p99: 300ms, loss: 0.01, duplicate: 0.005, sticky: 0.8, burst: 2s, rebind: 30s}
frequency:
  points: [[0s, 50.0], [4.53s, 50.0], [6.12s, 49.45], [10.95s, 49.45], [11.35s, 50.0]]
faults:
  - {at: 5.67s, do: rollback_devices, age: 1.4s, region: north, share: 1.0, for: 3.63s}
  - {at: 12.97s, do: pause, node: all, for: 9.64s}
  - {at: 13.12s, do: pause, node: 4, for: 1.73s}
  - {at: 13.33s, do: isolate, node: [4, 1], for: 250ms}
  - {at: 13.85s, do: pause, node: all, for: 2.87s}
  - {at: 0s, do: upgrade, node: 1, for: 940ms}
  - {at: 2.54s, do: upgrade, node: 0, for: 90ms}
  - {at: 5.08s, do: upgrade, node: 2, for: 1.05s}
  - {at: 7.62s, do: upgrade, node: 3, for: 120ms}
  - {at: 10.16s, do: upgrade, node: 4, for: 420ms}
