name: brief-chaos-8100043
seed: 8100043
duration: 3m12s
cluster: {nodes: 5}
contract: {product: static, lease: 12s, sustain: 15m0s, cover_percent: 25}
regions:
  - {name: north, devices: 200, mw: 0.063, product: nordic-ffr}
  - {name: south, devices: 120, mw: 0.0315, product: nordic-fcr-d-up-static}
fleet:
  mix: {battery: 0.4, water_heater: 0.35, ev_charger: 0.25}
  drift: 0.15
  noise_hz: 0.005
  chatty: {share: 0.01, factor: 20}
  clock: {skew: 1m0s, drift_ppm: 100.0}
  hostile: {share: 0.02}
  unsteady: {share: 0.3}
network: {rtt: 40ms, rtt_p99: 300ms, loss: 0.08, duplicate: 0.005}
frequency:
  points: [[0s, 50.0], [3.44s, 50.0], [4.61s, 49.45], [8.32s, 49.45], [8.72s, 50.0], [20.66s, 50.0], [22.05s, 49.45], [25.11s, 49.45], [25.51s, 50.0]]
faults:
  - {at: 9.48s, do: kill, node: [1, 0], for: 2.57s}
  - {at: 9.66s, do: kill, node: all, for: 1.64s}
  - {at: 10.06s, do: isolate, node: 1, for: 8.01s}
  - {at: 26.22s, do: cut_region, region: north, lose: replies, for: 370ms}
  - {at: 26.87s, do: starve, node: "leader:north", share: 0.5, for: 1.82s}
  - {at: 26.9s, do: cut_region, region: south, lose: replies, for: 2.45s}
amendments:
  - at: 1.84s
    mw:
      north: 0.063
      south: 0.0
    products:
      north: static
      south: static
  - at: 24.84s
    mw:
      north: 0.035
      south: 0.0315
    products:
      north: nordic-fcr-d-up
      south: nordic-ffr
