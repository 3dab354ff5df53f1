name: whole-chaos-8810020
seed: 8810020
duration: 2m56s
cluster: {nodes: 5}
contract: {product: droop, lease: 12s, sustain: 15m0s, cover_percent: 25}
regions:
  - {name: north, devices: 200, mw: 0.063, product: nordic-fcr-d-up-static}
  - {name: south, devices: 120, mw: 0.0315, product: droop}
fleet:
  mix: {battery: 0.4, water_heater: 0.35, ev_charger: 0.25}
  drift: 0.15
  noise_hz: 0.005
  chatty: {share: 0.01, factor: 20}
  clock: {skew: 1m0s, drift_ppm: 100.0}
  unsteady: {share: 1.0}
network: {rtt: 40ms, rtt_p99: 300ms, loss: 0.01, duplicate: 0.005, sticky: 0.8, burst: 2s, rebind: 30s}
frequency:
  points: [[0s, 50.0], [4.04s, 50.0], [4.78s, 49.6], [9.08s, 49.6], [9.48s, 50.0]]
faults:
  - {at: 10.59s, do: isolate, node: [2, "leader:south"], one_way: true, for: 2.33s}
  - {at: 10.67s, do: kill, node: "leader:north", for: 13.47s}
  - {at: 10.87s, do: cut_region, region: south, share: 0.8, for: 60ms}
  - {at: 11.12s, do: isolate, node: 2, one_way: true, for: 1.79s}
  - {at: 11.21s, do: kill, node: all, for: 1.18s}
  - {at: 1.76s, do: upgrade, node: 1, for: 320ms}
  - {at: 4.76s, do: upgrade, node: 0, for: 30ms}
  - {at: 7.76s, do: upgrade, node: 2, for: 1.15s}
  - {at: 10.76s, do: upgrade, node: 3, for: 1.46s}
  - {at: 13.76s, do: upgrade, node: 4, for: 610ms}
amendments:
  - at: 6.42s
    mw:
      north: 0.063
      south: 0.0
    products:
      north: nordic-ffr
      south: nordic-ffr
  - at: 19.72s
    mw:
      north: 0.063
      south: 0.0315
    products:
      north: static
      south: nordic-fcr-d-up-static
