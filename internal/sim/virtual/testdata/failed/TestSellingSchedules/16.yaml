name: whole-chaos-16
seed: 16
duration: 4m10s
cluster: {nodes: 5, zones: 3, zone_rtt: 80ms}
contract: {product: droop, lease: 24s, sustain: 15m0s, cover_percent: 25}
regions:
  - {name: north, devices: 200, mw: 0.063, product: nordic-fcr-d-up-static}
  - {name: south, devices: 120, mw: 0.0175, product: nordic-fcr-d-up}
fleet:
  mix: {battery: 0.4, water_heater: 0.35, ev_charger: 0.25}
  drift: 0.15
  noise_hz: 0.005
  chatty: {share: 0.01, factor: 20}
  clock: {skew: 1m0s, drift_ppm: 100.0}
  hostile: {share: 0.02}
  stuck: {share: 0.005}
  unsteady: {share: 0.3}
network: {rtt: 10ms, rtt_p99: 75ms, loss: 0.03, duplicate: 0.005}
frequency:
  points: [[0s, 50.0], [3.77s, 50.0], [4.81s, 49.45], [52.47s, 49.45], [52.87s, 49.825], [1m19.6s, 49.825], [1m20.6s, 49.45], [1m23.14s, 49.45], [1m23.54s, 50.0]]
faults:
  - {at: 2.28s, do: clock, node: 2, by: 25h0m0s, for: 40.23s}
  - {at: 53.76s, do: cut_region, region: north, share: 0.8, for: 3.55s}
amendments:
  - at: 34.34s
    for: 27.1s
    stand_down: [north]
  - at: 1m26.2s
    mw:
      north: 0.063
      south: 0.0175
    products:
      north: nordic-fcr-d-up-static
      south: nordic-fcr-d-up
