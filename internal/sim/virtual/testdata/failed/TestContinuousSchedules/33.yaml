name: continuous-chaos-33
seed: 33
duration: 8m29s
cluster: {nodes: 5}
contract: {product: nordic-fcr-d-up, lease: 40s, sustain: 15m0s, cover_percent: 25}
regions:
  - {name: north, devices: 70, mw: 0.014}
  - {name: south, devices: 50, mw: 0.008}
fleet:
  homes: measured
  start: "13:00"
  mix: {battery: 1.0, water_heater: 0.0, ev_charger: 0.0}
  drift: 0.15
  noise_hz: 0.005
  chatty: {share: 0.01, factor: 20}
  clock: {skew: 1m0s, drift_ppm: 100.0}
  stuck: {share: 0.02}
  managed: {spot: 0.5, self_consumption: 0.5, continuous: true, charge: 0.5}
network: {rtt: 40ms, rtt_p99: 300ms, loss: 0.03, duplicate: 0.05}
frequency:
  points: [[0s, 50.0], [17.84s, 50.039], [28.26s, 49.946], [1m4.37s, 50.016], [1m35.79s, 50.095], [1m46.19s, 49.981], [2m9.24s, 50.105], [2m26.88s, 50.07], [2m54.85s, 49.957], [3m15.26s, 50.09], [3m27.55s, 50.0], [3m31.22s, 50.0], [3m32.79s, 49.6], [4m4.79s, 49.6], [4m5.19s, 50.0], [4m35.19s, 50.0], [4m59.48s, 49.988], [5m26.94s, 50.039], [5m37.04s, 50.077], [6m16.73s, 50.083], [6m41.57s, 49.98], [6m54.11s, 49.984], [7m33.61s, 50.081], [7m49.84s, 49.996], [8m2.73s, 50.01]]
faults:
  - {at: 4m6.21s, do: kill, node: ["leader:south", "leader:north"], for: 1.7s}
  - {at: 4m7.17s, do: wipe, node: ["leader:north", "leader:south"], for: 830ms}
growth:
  - at: 3m5.91s
    move: {from: north, to: south, devices: 8}
continuous:
  product: nordic-fcr-n
  sales:
    - at: 1m30s
      for: 1m59.05s
      mw: {north: 0.021, south: 0.015}
    - at: 3m29.05s
      for: 1m49.5s
      mw: {north: 0.0105, south: 0.0075}
