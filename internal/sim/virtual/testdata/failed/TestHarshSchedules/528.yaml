name: whole-chaos-4294967824
seed: 4294967824
duration: 1m18s
cluster: {nodes: 5}
contract: {product: droop, lease: 24s, sustain: 15m0s}
regions:
  - {name: north, devices: 200, mw: 0.14}
  - {name: south, devices: 120, mw: 0.07}
fleet:
  mix: {battery: 0.4, water_heater: 0.35, ev_charger: 0.25}
  drift: 0.15
  noise_hz: 0.005
  chatty: {share: 0.01, factor: 20}
  clock: {skew: 1m0s, drift_ppm: 100.0}
network: {rtt: 120ms, rtt_p99: 900ms, loss: 0.03, duplicate: 0.005}
frequency:
  points: [[0s, 50.0], [3.29s, 50.0], [5.12s, 49.45], [8.39s, 49.45], [8.79s, 50.0]]
faults:
  - {at: 9.64s, do: reboot_devices, share: 0.02, for: 7.5s}
  - {at: 9.7s, do: pause, node: "leader:north", for: 4.94s}
