name: continuous-chaos-5
seed: 5
duration: 9m14s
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
  managed: {spot: 0.5, self_consumption: 0.5, continuous: true, charge: 0.4}
network: {rtt: 120ms, rtt_p99: 900ms, loss: 0.01, duplicate: 0.005, sticky: 0.8, burst: 2s, rebind: 30s}
frequency:
  points: [[0s, 50.0], [24s, 49.969], [35.31s, 50.006], [1m0.58s, 50.07], [1m11.19s, 50.078], [1m50.69s, 49.99], [2m29.55s, 50.063], [2m49.16s, 50.015], [3m3.68s, 50.081], [3m14.39s, 50.019], [3m53.26s, 49.95], [4m7.48s, 50.0], [4m11.32s, 50.0], [4m12.43s, 49.45], [4m16.2s, 49.45], [4m16.6s, 50.0], [4m46.6s, 50.0], [5m3.89s, 50.104], [5m16.23s, 49.945], [5m44.64s, 49.982], [6m2.5s, 50.101], [6m33.19s, 50.068], [6m56.27s, 50.066], [7m20.58s, 50.032], [7m35.85s, 49.941], [8m7.22s, 49.943], [8m24.81s, 49.993], [8m50.6s, 50.089], [9m1.69s, 50.035]]
faults:
  - {at: 4m18.25s, do: rollback_devices, age: 410ms, share: 0.02, for: 2.78s}
  - {at: 4m18.72s, do: rollback_devices, age: 7.94s, region: north, share: 0.2, for: 3.77s}
  - {at: 4m17.72s, do: reboot_meter, for: 430ms}
growth:
  - at: 2m2.29s
    move: {from: north, to: south, devices: 8}
continuous:
  product: nordic-fcr-n
  sales:
    - at: 1m30s
      for: 2m40.75s
      mw: {north: 0.021, south: 0.0075}
    - at: 4m10.75s
      for: 1m52.73s
      mw: {north: 0.021, south: 0.025}
