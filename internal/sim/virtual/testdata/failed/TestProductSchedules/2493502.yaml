name: brief-chaos-2493502
seed: 2493502
duration: 2m56s
cluster: {nodes: 5, zones: 3, zone_rtt: 80ms}
contract: {product: static, lease: 12s, sustain: 15m0s, cover_percent: 25}
regions:
  - {name: north, devices: 200, mw: 0.063, product: nordic-fcr-d-up-static}
  - {name: south, devices: 120, mw: 0.0315, product: droop}
fleet:
  mix: {battery: 0.4, water_heater: 0.35, ev_charger: 0.25}
  drift: 0.15
  noise_hz: 0.005
  chatty: {share: 0.01, factor: 20}
  clock: {skew: 1m0s, drift_ppm: 100.0}
  hostile: {share: 0.02}
network: {rtt: 40ms, rtt_p99: 300ms, loss: 0.01, duplicate: 0.05}
frequency:
  points: [[0s, 50.0], [4.26s, 50.0], [5.79s, 49.6], [9.14s, 49.6], [9.54s, 50.0]]
faults:
  - {at: 10.81s, do: clock, node: all, by: -1m30s, for: 240ms}
  - {at: 11.44s, do: isolate, node: "zone:0", one_way: true, for: 200ms}
  - {at: 11.53s, do: isolate, node: ["leader:north", "leader:south"], one_way: true, for: 3.44s}
  - {at: 17.07s, do: isolate, node: "zone:0", for: 1.65s}
amendments:
  - at: 9.21s
    mw:
      north: 0.063
      south: 0.0315
    products:
      north: droop
      south: nordic-ffr
  - at: 40.54s
    mw:
      north: 0.063
      south: 0.0315
    products:
      north: static
      south: nordic-fcr-d-up-static
