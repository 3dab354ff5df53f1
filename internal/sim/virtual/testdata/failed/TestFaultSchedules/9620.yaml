name: whole-chaos-9620
seed: 9620
duration: 58s
cluster: {nodes: 5}
contract: {product: static, lease: 12s, sustain: 15m0s}
regions:
  - {name: north, devices: 200, mw: 0.14}
  - {name: south, devices: 120, mw: 0.07}
fleet:
  mix: {battery: 0.4, water_heater: 0.35, ev_charger: 0.25}
  drift: 0.15
  noise_hz: 0.005
  chatty: {share: 0.01, factor: 20}
  clock: {skew: 1m0s, drift_ppm: 100.0}
network: {rtt: 120ms, rtt_p99: 900ms, loss: 0.01, duplicate: 0.005}
frequency:
  points: [[0s, 50.0], [3.6s, 50.0], [4.62s, 49.7], [7.54s, 49.7], [7.94s, 50.0], [17.21s, 50.0], [17.94s, 49.45], [22.02s, 49.45], [22.42s, 50.0]]
faults:
  - {at: 7.56s, do: wipe, node: 3, for: 13.85s}
  - {at: 7.94s, do: wipe, node: 3, for: 490ms}
  - {at: 9.16s, do: kill, node: ["leader:south", 3], for: 1.6s}
  - {at: 9.25s, do: wipe, node: 4, for: 360ms}
  - {at: 23.62s, do: wipe, node: 3, for: 650ms}
  - {at: 24.42s, do: clock, node: 4, by: -3s, for: 3.06s}
