name: whole-chaos-7100012
seed: 7100012
duration: 3m43s
cluster: {nodes: 5}
contract: {product: droop, lease: 24s, sustain: 15m0s, cover_percent: 25}
regions:
  - {name: north, devices: 200, mw: 0.063, product: nordic-ffr}
  - {name: south, devices: 120, mw: 0.0175, product: nordic-fcr-d-up}
fleet:
  mix: {battery: 0.4, water_heater: 0.35, ev_charger: 0.25}
  drift: 0.15
  noise_hz: 0.005
  chatty: {share: 0.01, factor: 20}
  clock: {skew: 1m0s, drift_ppm: 100.0}
  hostile: {share: 0.02}
network: {rtt: 40ms, rtt_p99: 300ms, loss: 0.08, duplicate: 0.005}
frequency:
  points: [[0s, 50.0], [3.72s, 50.0], [4.65s, 49.6], [42.09s, 49.6], [42.49s, 50.0], [50.98s, 50.0], [52.26s, 49.45], [55.79s, 49.45], [56.19s, 50.0]]
faults:
  - {at: 28.32s, do: isolate, node: ["leader:south", "leader:north"], for: 110ms}
  - {at: 31.17s, do: pause, node: [1, 0, "leader:south"], for: 3.13s}
  - {at: 44.43s, do: kill, node: all, for: 3.02s}
  - {at: 47.66s, do: clock, node: all, by: -72h0m0s, for: 21.19s}
  - {at: 54.13s, do: rollback, node: 0, age: 6.45s, for: 1.71s}
  - {at: 57.28s, do: meter, by: -3s, for: 11.2s}
amendments:
  - at: 46.16s
    mw:
      north: 0.063
      south: 0.0175
    products:
      north: droop
      south: nordic-fcr-d-up
  - at: 1m25.56s
    mw:
      north: 0.035
      south: 0.0315
    products:
      north: nordic-fcr-d-up
      south: static
