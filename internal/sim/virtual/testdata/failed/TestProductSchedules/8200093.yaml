name: brief-chaos-8200093
seed: 8200093
duration: 3m11s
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
  unsteady: {share: 1.0}
network: {rtt: 40ms, rtt_p99: 300ms, loss: 0.08, duplicate: 0.05}
frequency:
  points: [[0s, 50.0], [4.46s, 50.0], [6.45s, 49.7], [10.51s, 49.7], [10.91s, 50.0], [20.16s, 50.0], [21.26s, 49.7], [24.22s, 49.7], [24.62s, 50.0]]
faults:
  - {at: 12.71s, do: pause, node: "leader:north", for: 6.86s}
  - {at: 16.85s, do: wipe, node: 4, for: 10.55s}
  - {at: 17.53s, do: cut_region, region: north, lose: requests, for: 9.31s}
  - {at: 19.14s, do: wipe, node: 4, for: 70ms}
  - {at: 24.63s, do: isolate, node: "zone:1", for: 1.09s}
  - {at: 25.29s, do: cut_region, region: north, for: 2.9s}
  - {at: 25.96s, do: wipe, node: "leader:south", for: 9.35s}
  - {at: 26.5s, do: kill, node: "zone:1", for: 480ms}
amendments:
  - at: 5.7s
    mw:
      north: 0.063
      south: 0.0315
    products:
      north: nordic-ffr
      south: nordic-ffr
  - at: 24.75s
    mw:
      north: 0.063
      south: 0.0315
    products:
      north: nordic-fcr-d-up-static
      south: nordic-fcr-d-up-static
