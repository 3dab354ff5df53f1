name: whole-chaos-20
seed: 20
duration: 1m22s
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
  points: [[0s, 50.0], [5.11s, 50.0], [6.51s, 49.7], [8.82s, 49.7], [9.22s, 50.0], [15.69s, 50.0], [16.47s, 49.45], [20.6s, 49.45], [21s, 50.0]]
faults:
  - {at: 9.93s, do: kill, node: all, for: 12.53s}
  - {at: 10s, do: kill, node: "leader:north", for: 3.66s}
  - {at: 10.16s, do: reboot_devices, share: 1.0, for: 300ms}
  - {at: 10.22s, do: isolate, node: "leader:north", for: 150ms}
  - {at: 10.9s, do: reboot_devices, region: north, share: 0.02, for: 360ms}
  - {at: 14.7s, do: kill, node: [4, "leader:north"], for: 1.4s}
  - {at: 18.01s, do: reboot_devices, region: south, share: 0.2, for: 3.02s}
