name: continuous-chaos-30
seed: 30
duration: 9m31s
cluster: {nodes: 5}
contract: {product: nordic-fcr-d-up, lease: 1m0s, sustain: 15m0s, cover_percent: 25}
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
network: {rtt: 120ms, rtt_p99: 900ms, loss: 0.01, duplicate: 0.05}
frequency:
  points: [[0s, 50.0], [30.5s, 50.026], [48.5s, 50.096], [1m21.05s, 49.958], [1m47.97s, 49.943], [2m5.29s, 50.079], [2m43.43s, 50.03], [3m12.07s, 50.07], [3m25.46s, 50.06], [3m44.67s, 50.059], [3m58.24s, 50.0], [4m3.75s, 50.0], [4m5.27s, 49.6], [4m9.09s, 49.6], [4m9.49s, 50.0], [4m12.83s, 50.0], [4m13.51s, 49.6], [4m18.14s, 49.6], [4m18.54s, 50.0], [4m48.54s, 50.0], [5m16.54s, 50.038], [5m35.32s, 50.048], [5m53.18s, 49.977], [6m29.29s, 50.003], [6m51.76s, 50.107], [7m28.27s, 49.984], [7m49.51s, 50.107], [8m16.91s, 50.038], [8m39.43s, 50.02], [9m18.58s, 50.026]]
faults:
  - {at: 4m5.83s, do: meter, hz: 49.0, for: 26.21s}
  - {at: 4m7.94s, do: starve, node: all, share: 0.9, for: 2.31s}
  - {at: 4m11.48s, do: reboot_devices, share: 0.02, for: 430ms}
  - {at: 4m14.49s, do: meter, hz: 49.0, for: 12.33s}
  - {at: 4m20.09s, do: isolate, node: [2, "leader:south", 0], one_way: true, for: 800ms}
continuous:
  product: nordic-fcr-n
  sales:
    - at: 1m30s
      for: 2m32.45s
      mw: {north: 0.035, south: 0.025}
    - at: 4m2.45s
      for: 2m17.79s
      mw: {north: 0.021, south: 0.015}
