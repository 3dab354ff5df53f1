name: whole-chaos-2208
seed: 2208
duration: 1m30s
cluster: {nodes: 5}
contract: {product: static, lease: 24s, sustain: 15m0s}
regions:
  - {name: north, devices: 200, mw: 0.14}
  - {name: south, devices: 120, mw: 0.07}
fleet:
  mix: {battery: 0.4, water_heater: 0.35, ev_charger: 0.25}
  drift: 0.15
  noise_hz: 0.005
  chatty: {share: 0.01, factor: 20}
  clock: {skew: 1m0s, drift_ppm: 100.0}
network: {rtt: 40ms, rtt_p99: 300ms, loss: 0.01, duplicate: 0.05}
frequency:
  points: [[0s, 50.0], [4.51s, 50.0], [5.73s, 49.45], [8.77s, 49.45], [9.17s, 50.0], [13.25s, 50.0], [14.87s, 49.7], [17.13s, 49.7], [17.53s, 50.0]]
faults:
  - {at: 6.18s, do: kill, node: "leader:north", for: 1.99s}
  - {at: 9.89s, do: kill, node: [3, "leader:south"], for: 340ms}
  - {at: 10.84s, do: reboot_devices, share: 1.0, for: 290ms}
  - {at: 10.93s, do: reboot_devices, region: south, share: 1.0, for: 1.8s}
  - {at: 11.23s, do: kill, node: all, for: 2.38s}
  - {at: 17.54s, do: reboot_devices, share: 0.02, for: 12.24s}
  - {at: 18.65s, do: kill, node: [3, "leader:north"], for: 490ms}
  - {at: 19.31s, do: kill, node: ["leader:north", 1], for: 6.17s}
