name: brief-chaos-4294967306
seed: 4294967306
duration: 1m37s
cluster: {nodes: 5}
contract: {product: static, lease: 12s, sustain: 15m0s, cover_percent: 25}
regions:
  - {name: north, devices: 200, mw: 0.14}
  - {name: south, devices: 120, mw: 0.07}
fleet:
  mix: {battery: 0.4, water_heater: 0.35, ev_charger: 0.25}
  drift: 0.15
  noise_hz: 0.005
  chatty: {share: 0.01, factor: 20}
  clock: {skew: 1m0s, drift_ppm: 100.0}
  hostile: {share: 0.005}
  stuck: {share: 0.02}
network: {rtt: 120ms, rtt_p99: 900ms, loss: 0.01, duplicate: 0.005}
frequency:
  points: [[0s, 50.0], [5.15s, 50.0], [6.57s, 49.6], [34.75s, 49.6], [35.15s, 50.0]]
faults:
  - {at: 37.05s, do: clock, node: [1, "leader:south"], by: -40s, for: 2.61s}
  - {at: 37.39s, do: clock, node: [2, 0], by: -25h0m0s, for: 880ms}
  - {at: 41.41s, do: starve, node: [2, "leader:south"], share: 0.5, for: 1.19s}
amendments:
  - at: 13.04s
    mw:
      north: 0.112
      south: 0.042
