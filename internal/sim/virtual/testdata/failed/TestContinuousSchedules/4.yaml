name: continuous-chaos-4
seed: 4
duration: 8m32s
cluster: {nodes: 5, zones: 3, zone_rtt: 80ms}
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
  hostile: {share: 0.02}
  stuck: {share: 0.005}
  managed: {spot: 0.5, self_consumption: 0.5, continuous: true, charge: 0.6}
network: {rtt: 120ms, rtt_p99: 900ms, loss: 0.08, duplicate: 0.005}
frequency:
  points: [[0s, 50.0], [32.07s, 50.004], [1m10.02s, 50.071], [1m28.73s, 50.053], [1m54.66s, 50.053], [2m14.74s, 50.034], [2m51.19s, 50.036], [3m5.44s, 50.0], [3m10.33s, 50.0], [3m10.85s, 49.7], [3m47.41s, 49.7], [3m47.81s, 50.0], [3m55.12s, 50.0], [3m55.82s, 49.7], [4m0.55s, 49.7], [4m0.95s, 50.0], [4m30.95s, 50.0], [4m49.76s, 49.992], [5m14.34s, 50.07], [5m47.3s, 50.027], [6m4.38s, 50.096], [6m27.58s, 49.953], [6m53.91s, 49.975], [7m10.33s, 50.03], [7m34.19s, 49.987], [8m12.06s, 50.098]]
faults:
  - {at: 3m6.27s, do: meter, hz: 50.0, for: 52.04s}
  - {at: 3m46.83s, do: meddle, for: 19.83s}
  - {at: 3m48.04s, do: meter, for: 22.77s}
  - {at: 3m48.6s, do: starve, node: "leader:south", share: 0.5, for: 310ms}
  - {at: 3m49.4s, do: kill, node: ["leader:south", 3], for: 2.88s}
  - {at: 3m56.39s, do: starve, node: "zone:1", share: 0.9, for: 380ms}
continuous:
  product: continental-fcr
  sales:
    - at: 1m30s
      for: 1m38.86s
      mw: {north: 0.035, south: 0.015}
    - at: 3m8.86s
      for: 2m12.58s
      mw: {north: 0.0105, south: 0.025}
