name: brief-chaos-1604303
seed: 1604303
duration: 2m56s
cluster: {nodes: 5}
contract: {product: static, lease: 12s, sustain: 15m0s, cover_percent: 25}
regions:
  - {name: north, devices: 200, mw: 0.063, product: nordic-ffr}
  - {name: south, devices: 120, mw: 0.0315, product: nordic-fcr-d-up-static}
fleet:
  mix: {battery: 0.4, water_heater: 0.35, ev_charger: 0.25}
  drift: 0.15
  noise_hz: 0.005
  chatty: {share: 0.01, factor: 20}
  clock: {skew: 1m0s, drift_ppm: 100.0}
  hostile: {share: 0.005}
network: {rtt: 10ms, rtt_p99: 75ms, loss: 0.01, duplicate: 0.05, sticky: 0.8, burst: 2s, rebind: 10m0s}
frequency:
  points: [[0s, 50.0], [3.95s, 50.0], [5.39s, 49.45], [9.38s, 49.45], [9.78s, 50.0]]
faults:
  - {at: 1.34s, do: meter, by: -1h0m0s, for: 2.53s}
  - {at: 4.15s, do: meter, hz: 49.7, for: 5.03s}
  - {at: 10.54s, do: isolate, node: "leader:south", one_way: true, for: 120ms}
  - {at: 10.65s, do: kill, node: [3, 2, 0], for: 11.26s}
amendments:
  - at: 3.89s
    mw:
      north: 0.0
      south: 0.0315
    products:
      north: nordic-fcr-d-up
      south: static
  - at: 28.81s
    mw:
      north: 0.063
      south: 0.0175
    products:
      north: static
      south: nordic-fcr-d-up
