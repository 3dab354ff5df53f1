name: brief-chaos-8597034647
seed: 8597034647
duration: 2m25s
cluster: {nodes: 5}
contract: {product: static, lease: 24s, sustain: 15m0s, cover_percent: 100}
regions:
  - {name: north, devices: 200, mw: 0.14}
  - {name: south, devices: 120, mw: 0.07}
fleet:
  mix: {battery: 0.4, water_heater: 0.35, ev_charger: 0.25}
  drift: 0.15
  noise_hz: 0.005
  chatty: {share: 0.01, factor: 20}
  clock: {skew: 1m0s, drift_ppm: 100.0}
  stuck: {share: 0.005}
network: {rtt: 120ms, rtt_p99: 900ms, loss: 0.01, duplicate: 0.05, sticky: 0.8, burst: 2s, rebind: 30s}
frequency:
  points: [[0s, 50.0], [59.38s, 50.0], [59.92s, 49.7], [1m4.55s, 49.7], [1m4.95s, 50.0]]
faults:
  - {at: 32.43s, do: cut_region, region: north, for: 52.21s}
  - {at: 1m5.58s, do: clock, node: "leader:south", by: -1h0m0s, for: 3.91s}
  - {at: 1m6.44s, do: wipe, node: 1, for: 310ms}
  - {at: 1m6.79s, do: kill, node: "leader:south", for: 2.03s}
