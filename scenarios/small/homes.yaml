# A region is cut off for longer than a lease and answers on its fallback; homes elsewhere lose power.
name: homes
seed: 34
duration: 90s
contract: {product: static, lease: 12s, sustain: 15m}
regions:
  - {name: north, devices: 2400, mw: 1.8}
  - {name: south, devices: 1200, mw: 0.9}
  - {name: islands, devices: 400, mw: 0.3}
fleet:
  chatty: {share: 0.01, factor: 20}
  clock: {skew: 1m, drift_ppm: 100}
network: {rtt: 120ms, rtt_p99: 900ms, loss: 0.01, duplicate: 0.005}
frequency:
  points: [[0s, 50.0], [20s, 50.0], [21s, 49.45], [24s, 49.45], [24.4s, 50.0]]
faults:
  - {at: 2s, do: cut_region, region: south, for: 28s}
  - {at: 25.5s, do: reboot_devices, share: 0.2, region: north, for: 3s}
