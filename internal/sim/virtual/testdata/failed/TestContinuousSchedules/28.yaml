name: continuous-chaos-28
seed: 28
duration: 18m11s
cluster: {nodes: 5, zones: 3, zone_rtt: 2ms}
contract: {product: nordic-fcr-d-up, lease: 40s, sustain: 15m0s, cover_percent: 25}
regions:
  - {name: north, devices: 70, mw: 0.014}
  - {name: south, devices: 50, mw: 0.008}
fleet:
  homes: measured
  start: "10:58"
  mix: {battery: 1.0, water_heater: 0.0, ev_charger: 0.0}
  drift: 0.15
  noise_hz: 0.005
  chatty: {share: 0.01, factor: 20}
  clock: {skew: 1m0s, drift_ppm: 100.0}
  managed: {spot: 0.5, self_consumption: 0.5, continuous: true, charge: 0.5}
network: {rtt: 10ms, rtt_p99: 75ms, loss: 0.01, duplicate: 0.05}
frequency:
  points: [[0s, 50.0], [31.41s, 49.947], [56.83s, 50.091], [1m36.41s, 49.961], [1m47.3s, 49.95], [2m20.69s, 50.046], [2m34.58s, 50.078], [3m1.67s, 49.946], [3m14.31s, 50.054], [3m32.9s, 50.057], [3m45.77s, 50.103], [3m59.98s, 50.0], [4m4.58s, 50.0], [4m5.09s, 49.6], [4m35.47s, 49.6], [4m35.87s, 50.0], [4m42.35s, 50.0], [4m43.74s, 49.6], [4m46.19s, 49.6], [4m46.59s, 50.0], [5m16.59s, 50.0], [5m30.23s, 49.957], [6m0.37s, 50.069], [6m24.94s, 49.94], [6m47.81s, 50.091], [7m6.45s, 50.077], [7m38.37s, 50.058], [8m5.96s, 50.004], [8m32.32s, 50.072], [9m6.9s, 50.082], [9m31.6s, 49.977], [9m52.8s, 50.09], [10m14.14s, 50.024], [10m39.21s, 49.952], [11m8s, 49.967], [11m46.58s, 49.989], [12m26.37s, 50.011], [12m38.48s, 49.984], [12m48.49s, 49.985], [13m20.57s, 50.076], [13m45.68s, 49.976], [13m57.3s, 50.029], [14m31.81s, 50.038], [14m53.32s, 49.987], [15m8.65s, 49.949], [15m33.04s, 49.984], [16m5.72s, 49.959], [16m20.89s, 49.963], [16m45.91s, 49.953], [17m18.29s, 50.036], [17m46.99s, 50.021]]
faults:
  - {at: 4m33.08s, do: clock, node: all, by: 1m30s, for: 20.88s}
  - {at: 4m40.21s, do: reboot_devices, region: north, share: 0.2, for: 420ms}
  - {at: 4m43.15s, do: wipe, node: 3, for: 3.74s}
  - {at: 4m47.62s, do: clock, node: all, by: 40s, for: 3.07s}
  - {at: 4m47.75s, do: cut_region, region: south, share: 0.3, for: 160ms}
  - {at: 4m48.52s, do: kill, node: all, for: 1.47s}
  - {at: 4m52.09s, do: reboot_devices, region: north, share: 0.02, for: 6.74s}
growth:
  - at: 1m58.03s
    move: {from: north, to: south, devices: 8}
continuous:
  product: nordic-fcr-n
  sales:
    - at: 1m30s
      for: 720h0m0s
      mw: {north: 0.0105, south: 0.0075}
