name: brief-chaos-2874754
seed: 2874754
duration: 5m14s
cluster: {nodes: 5}
contract: {product: droop, lease: 2m0s, sustain: 15m0s, cover_percent: 25}
regions:
  - {name: north, devices: 200, mw: 0.063, product: nordic-ffr}
  - {name: south, devices: 120, mw: 0.0315, product: nordic-fcr-d-up-static}
fleet:
  mix: {battery: 0.4, water_heater: 0.35, ev_charger: 0.25}
  drift: 0.15
  noise_hz: 0.005
  chatty: {share: 0.01, factor: 20}
  clock: {skew: 1m0s, drift_ppm: 100.0}
  unsteady: {share: 0.3}
network: {rtt: 120ms, rtt_p99: 900ms, loss: 0.03, duplicate: 0.005}
frequency:
  points: [[0s, 50.0], [5.9s, 50.0], [7.73s, 49.45], [10.66s, 49.45], [11.06s, 50.0], [14.72s, 50.0], [16.1s, 49.7], [18.8s, 49.7], [19.2s, 50.0]]
faults:
  - {at: 860ms, do: meter, by: -72h0m0s, for: 3.93s}
  - {at: 11.83s, do: rollback, node: [3, 1], age: 11.8s, for: 440ms}
  - {at: 13.83s, do: clock, node: [2, 3], by: 72h0m0s, for: 12.84s}
  - {at: 18.54s, do: clock, node: all, by: 3s, for: 730ms}
  - {at: 20.51s, do: isolate, node: ["leader:north", 3, "leader:south"], for: 3.54s}
  - {at: 21.12s, do: reboot_devices, share: 0.02, for: 7.96s}
amendments:
  - at: 12.81s
    mw:
      north: 0.063
      south: 0.0315
    products:
      north: nordic-fcr-d-up-static
      south: nordic-fcr-d-up-static
  - at: 2m13.81s
    mw:
      north: 0.035
      south: 0.0175
    products:
      north: nordic-fcr-d-up
      south: nordic-fcr-d-up
