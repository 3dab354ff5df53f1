name: whole-chaos-784
seed: 784
duration: 1m36s
cluster: {nodes: 5}
contract: {product: droop, lease: 12s, sustain: 15m0s}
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
  points: [[0s, 50.0], [5.19s, 50.0], [5.96s, 49.6], [8.93s, 49.6], [9.33s, 50.0], [20.21s, 50.0], [21.88s, 49.45], [24.94s, 49.45], [25.34s, 50.0]]
faults:
  - {at: 10.38s, do: wipe, node: [1, 2], for: 400ms}
  - {at: 10.89s, do: isolate, node: "leader:north", for: 13.99s}
  - {at: 11.19s, do: isolate, node: [2, 1], for: 420ms}
  - {at: 11.24s, do: reboot_devices, share: 0.02, for: 3.44s}
  - {at: 25.66s, do: reboot_devices, region: north, share: 0.2, for: 9.42s}
  - {at: 27.17s, do: isolate, node: "leader:south", one_way: true, for: 7.22s}
