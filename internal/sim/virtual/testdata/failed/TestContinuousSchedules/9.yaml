name: continuous-chaos-9
seed: 9
duration: 10m16s
cluster: {nodes: 5}
contract: {product: nordic-fcr-d-up, lease: 1m0s, sustain: 15m0s, cover_percent: 25}
regions:
  - {name: north, devices: 70, mw: 0.014}
  - {name: south, devices: 50, mw: 0.008}
fleet:
  homes: measured
  start: "03:00"
  mix: {battery: 1.0, water_heater: 0.0, ev_charger: 0.0}
  drift: 0.15
  noise_hz: 0.005
  chatty: {share: 0.01, factor: 20}
  clock: {skew: 1m0s, drift_ppm: 100.0}
  stuck: {share: 0.005}
  managed: {spot: 0.5, self_consumption: 0.5, continuous: true, charge: 0.5}
network: {rtt: 10ms, rtt_p99: 75ms, loss: 0.01, duplicate: 0.005}
frequency:
  points: [[0s, 50.0], [13.32s, 49.944], [33.29s, 50.006], [46.39s, 50.073], [1m1.96s, 49.968], [1m20.78s, 49.954], [1m51.37s, 50.051], [2m26.57s, 50.041], [2m44.66s, 50.002], [3m2.2s, 50.108], [3m23.4s, 50.059], [3m36.17s, 50.108], [4m11.29s, 50.0], [4m16.99s, 50.0], [4m18.04s, 49.7], [5m3.01s, 49.7], [5m3.41s, 50.0], [5m33.41s, 50.0], [6m6.29s, 49.964], [6m40.12s, 50.008], [7m5.56s, 50.079], [7m15.64s, 50.051], [7m37.72s, 50.015], [8m2.25s, 50.108], [8m22.06s, 50.059], [8m37.93s, 50.031], [8m53.66s, 49.983], [9m12.83s, 49.998], [9m36.43s, 49.952], [9m55.5s, 50.059]]
faults:
  - {at: 4m26s, do: isolate, node: ["leader:north", 3], for: 410ms}
  - {at: 4m43.56s, do: reboot_devices, share: 0.2, for: 960ms}
continuous:
  product: nordic-fcr-n
  sales:
    - at: 1m30s
      for: 2m51.33s
      mw: {north: 0.0105, south: 0.0075}
    - at: 4m21.33s
      for: 2m43.96s
      mw: {north: 0.035, south: 0.025}
