name: continuous-chaos-17
seed: 17
duration: 18m11s
cluster: {nodes: 5, zones: 3, zone_rtt: 2ms}
contract: {product: nordic-fcr-d-up, lease: 1m0s, sustain: 15m0s, cover_percent: 25}
regions:
  - {name: north, devices: 70, mw: 0.014}
  - {name: south, devices: 50, mw: 0.008}
fleet:
  homes: measured
  start: "18:00"
  mix: {battery: 1.0, water_heater: 0.0, ev_charger: 0.0}
  drift: 0.15
  noise_hz: 0.005
  chatty: {share: 0.01, factor: 20}
  clock: {skew: 1m0s, drift_ppm: 100.0}
  managed: {spot: 0.5, self_consumption: 0.5, continuous: true, charge: 0.6}
network: {rtt: 120ms, rtt_p99: 900ms, loss: 0.01, duplicate: 0.005, sticky: 0.8, burst: 2s, rebind: 10m0s}
frequency:
  points: [[0s, 50.0], [24.62s, 50.089], [36.27s, 50.072], [58.52s, 50.108], [1m32.73s, 50.04], [1m49.93s, 50.052], [2m26.62s, 50.029], [2m36.97s, 49.992], [3m15.31s, 50.076], [3m53.38s, 50.048], [4m25.84s, 50.0], [4m30.73s, 50.0], [4m32.7s, 49.6], [4m36.09s, 49.6], [4m36.49s, 50.0], [4m40.26s, 50.0], [4m41.88s, 49.45], [4m44.83s, 49.45], [4m45.23s, 50.0], [5m15.23s, 50.0], [5m50.45s, 49.957], [6m12.27s, 50.014], [6m24.21s, 49.987], [6m53.01s, 49.976], [7m17.98s, 49.976], [7m28.56s, 49.95], [8m3.23s, 50.052], [8m21.22s, 49.946], [8m45.6s, 50.061], [9m9.61s, 50.057], [9m27.96s, 50.014], [9m57.16s, 50.067], [10m36.52s, 49.954], [11m2.89s, 49.968], [11m37.73s, 50.052], [12m8.85s, 50.025], [12m25.06s, 50.045], [12m56.3s, 49.942], [13m14.75s, 50.062], [13m26.41s, 50.008], [13m40.81s, 50.002], [14m15.05s, 49.959], [14m47.48s, 50.055], [15m19.27s, 49.945], [15m59.21s, 49.992], [16m17.3s, 50.03], [16m55.22s, 49.973], [17m26.03s, 50.074], [17m37.14s, 49.964], [17m50.2s, 50.057]]
faults:
  - {at: 4m29.46s, do: clock, node: "leader:south", by: -25h0m0s, for: 7.2s}
  - {at: 4m33.51s, do: clock, node: "leader:north", by: 1m30s, for: 12.24s}
  - {at: 4m37.38s, do: reboot_devices, share: 0.2, for: 480ms}
  - {at: 4m38.59s, do: starve, node: "zone:1", share: 0.5, for: 760ms}
  - {at: 4m41.74s, do: isolate, node: 1, one_way: true, for: 250ms}
  - {at: 4m46.07s, do: reboot_devices, region: south, share: 0.2, for: 3.88s}
  - {at: 4m46.36s, do: kill, node: "leader:north", for: 8.36s}
  - {at: 4m46.88s, do: rollback, node: [0, "leader:north"], age: 260ms, for: 970ms}
  - {at: 4m52.01s, do: meter, by: -1h0m0s, for: 420ms}
  - {at: 4m25.86s, do: upgrade, node: 3, for: 1.06s}
  - {at: 4m28.13s, do: upgrade, node: 2, for: 80ms}
  - {at: 4m30.4s, do: upgrade, node: 4, for: 450ms}
  - {at: 4m32.67s, do: upgrade, node: 0, for: 80ms}
  - {at: 4m34.94s, do: upgrade, node: 1, for: 840ms}
continuous:
  product: nordic-fcr-n
  sales:
    - at: 1m30s
      for: 720h0m0s
      mw: {north: 0.035, south: 0.0075}
