name: continuous-chaos-7
seed: 7
duration: 8m16s
cluster: {nodes: 5, zones: 3, zone_rtt: 2ms}
contract: {product: nordic-fcr-d-up, lease: 40s, sustain: 15m0s, cover_percent: 25}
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
  managed: {spot: 0.5, self_consumption: 0.5, continuous: true, charge: 0.5}
network: {rtt: 40ms, rtt_p99: 300ms, loss: 0.01, duplicate: 0.05, sticky: 0.8, burst: 2s, rebind: 10m0s}
frequency:
  points: [[0s, 50.0], [28.78s, 50.082], [1m0.74s, 50.088], [1m23.42s, 50.06], [1m35.86s, 50.048], [1m49.48s, 50.067], [2m12.7s, 50.049], [2m32.24s, 50.11], [2m44.64s, 50.009], [2m56.59s, 50.101], [3m39.99s, 50.0], [3m45.59s, 50.0], [3m47.32s, 49.45], [3m52.26s, 49.45], [3m52.66s, 50.0], [4m22.66s, 50.0], [4m47.23s, 50.026], [5m3.52s, 50.065], [5m20.21s, 49.999], [5m35.94s, 49.956], [5m52s, 49.951], [6m16.37s, 50.078], [6m31.33s, 49.949], [6m41.97s, 50.01], [7m13.49s, 49.961], [7m24.75s, 50.065], [7m54.71s, 49.967]]
faults:
  - {at: 3m45.32s, do: meddle, for: 4.62s}
  - {at: 3m48.59s, do: meddle, for: 400ms}
  - {at: 3m53.95s, do: reboot_meter, for: 1.31s}
continuous:
  product: continental-fcr
  sales:
    - at: 1m30s
      for: 2m20.11s
      mw: {north: 0.035, south: 0.025}
    - at: 3m50.11s
      for: 1m15.88s
      mw: {north: 0.0105, south: 0.015}
