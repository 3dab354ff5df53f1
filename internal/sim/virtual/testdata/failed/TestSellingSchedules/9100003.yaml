name: brief-chaos-9100003
seed: 9100003
duration: 4m3s
cluster: {nodes: 5, zones: 3, zone_rtt: 80ms}
contract: {product: static, lease: 24s, sustain: 15m0s, cover_percent: 0}
regions:
  - {name: north, devices: 200, mw: 0.035, product: nordic-fcr-d-up}
  - {name: south, devices: 120, mw: 0.0315, product: nordic-ffr}
fleet:
  mix: {battery: 0.4, water_heater: 0.35, ev_charger: 0.25}
  drift: 0.15
  noise_hz: 0.005
  chatty: {share: 0.01, factor: 20}
  clock: {skew: 1m0s, drift_ppm: 100.0}
network: {rtt: 40ms, rtt_p99: 300ms, loss: 0.03, duplicate: 0.005}
frequency:
  points: [[0s, 50.0], [1m0.34s, 50.0], [1m1.19s, 49.45], [1m5.14s, 49.45], [1m5.54s, 49.775], [1m13.19s, 49.775], [1m14.19s, 49.45], [1m16.7s, 49.45], [1m17.1s, 50.0]]
faults:
  - {at: 40.77s, do: cut_region, region: north, share: 0.3, for: 29.63s}
  - {at: 1m5s, do: kill, node: [2, "leader:south"], for: 3.9s}
  - {at: 1m5.07s, do: wipe, node: [2, "leader:south"], for: 2.77s}
  - {at: 1m6.28s, do: isolate, node: 2, for: 1.94s}
  - {at: 1m7.24s, do: kill, node: "zone:0", for: 120ms}
  - {at: 1m7.53s, do: clock, node: "zone:1", by: 12s, for: 540ms}
amendments:
  - at: 43.72s
    for: 47.87s
    stand_down: [south]
  - at: 1m58.67s
    mw:
      north: 0.063
      south: 0.0175
    products:
      north: static
      south: nordic-fcr-d-up
