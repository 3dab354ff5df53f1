name: brief-chaos-29
seed: 29
duration: 4m3s
cluster: {nodes: 5}
contract: {product: static, lease: 12s, sustain: 15m0s, cover_percent: 0}
regions:
  - {name: north, devices: 200, mw: 0.063, product: nordic-fcr-d-up-static}
  - {name: south, devices: 120, mw: 0.0315, product: droop}
fleet:
  mix: {battery: 0.4, water_heater: 0.35, ev_charger: 0.25}
  drift: 0.15
  noise_hz: 0.005
  chatty: {share: 0.01, factor: 20}
  clock: {skew: 1m0s, drift_ppm: 100.0}
  stuck: {share: 0.02}
network: {rtt: 10ms, rtt_p99: 75ms, loss: 0.01, duplicate: 0.05, sticky: 0.8, burst: 2s, rebind: 10m0s}
frequency:
  points: [[0s, 50.0], [58.19s, 50.0], [59.02s, 49.45], [1m1.08s, 49.45], [1m1.48s, 50.0], [1m11.02s, 50.0], [1m12.47s, 49.6], [1m16.2s, 49.6], [1m16.6s, 50.0]]
faults:
  - {at: 48.74s, do: cut_region, region: north, lose: replies, share: 0.3, for: 15.27s}
  - {at: 1m2.24s, do: cut_region, region: north, lose: replies, share: 0.8, for: 440ms}
  - {at: 1m2.99s, do: isolate, node: ["leader:south", "leader:north"], one_way: true, for: 1.57s}
  - {at: 1m3.08s, do: rollback, node: [0, "leader:south"], age: 7.56s, for: 5.5s}
  - {at: 1m3.31s, do: isolate, node: 1, one_way: true, for: 3.29s}
  - {at: 1m17.9s, do: isolate, node: "leader:south", one_way: true, for: 15.59s}
  - {at: 1m18.33s, do: pause, node: all, for: 240ms}
  - {at: 1m18.61s, do: cut_region, region: north, for: 3.39s}
  - {at: 1m21.63s, do: kill, node: [4, 2], for: 1.72s}
amendments:
  - at: 22.72s
    mw:
      north: 0.063
      south: 0.0175
    products:
      north: droop
      south: nordic-fcr-d-up
  - at: 35.04s
    mw:
      north: 0.063
      south: 0.0315
    products:
      north: nordic-ffr
      south: nordic-fcr-d-up-static
