name: continuous-chaos-29
seed: 29
duration: 9m19s
cluster: {nodes: 5}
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
  stuck: {share: 0.02}
  managed: {spot: 0.5, self_consumption: 0.5, continuous: true, charge: 0.5}
network: {rtt: 10ms, rtt_p99: 75ms, loss: 0.01, duplicate: 0.05, sticky: 0.8, burst: 2s, rebind: 10m0s}
frequency:
  points: [[0s, 50.0], [33.45s, 50.108], [1m10.51s, 50.027], [1m25.19s, 50.074], [1m48.28s, 50.083], [2m20.87s, 50.017], [2m36.86s, 50.05], [2m51.76s, 50.036], [3m31.15s, 49.968], [3m48.39s, 50.046], [4m0.11s, 50.0], [4m3.3s, 50.0], [4m4.13s, 49.45], [4m6.19s, 49.45], [4m6.59s, 50.0], [4m16.13s, 50.0], [4m17.58s, 49.6], [4m21.31s, 49.6], [4m21.71s, 50.0], [4m51.71s, 50.0], [5m19.5s, 50.059], [5m38.11s, 50.099], [6m12.12s, 50.053], [6m49.65s, 50.091], [7m23.2s, 50.095], [7m54.16s, 49.955], [8m20.32s, 50.047], [8m57.23s, 50.019]]
faults:
  - {at: 4m1.48s, do: meddle, for: 1.07s}
  - {at: 4m7.42s, do: cut_region, region: north, lose: replies, share: 0.3, for: 440ms}
  - {at: 4m8.17s, do: isolate, node: ["leader:south", "leader:north"], one_way: true, for: 1.57s}
  - {at: 4m8.26s, do: rollback, node: [0, "leader:south"], age: 2.13s, for: 5.5s}
  - {at: 4m8.49s, do: isolate, node: 1, one_way: true, for: 3.29s}
  - {at: 4m23.11s, do: isolate, node: "leader:south", one_way: true, for: 15.59s}
  - {at: 4m23.54s, do: pause, node: all, for: 240ms}
  - {at: 4m23.82s, do: cut_region, region: north, lose: replies, share: 0.8, for: 3.39s}
  - {at: 4m26.84s, do: kill, node: [4, 2], for: 1.72s}
growth:
  - at: 1m43.42s
    move: {from: north, to: south, devices: 8}
continuous:
  product: nordic-fcr-n
  sales:
    - at: 1m30s
      for: 2m31.43s
      mw: {north: 0.0105, south: 0.025}
    - at: 4m1.43s
      for: 2m6.68s
      mw: {north: 0.035, south: 0.0075}
