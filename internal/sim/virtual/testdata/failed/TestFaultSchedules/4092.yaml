name: whole-chaos-4092
seed: 4092
duration: 1m13s
cluster: {nodes: 5}
contract: {product: static, lease: 2m0s, sustain: 15m0s}
regions:
  - {name: north, devices: 200, mw: 0.14}
  - {name: south, devices: 120, mw: 0.07}
fleet:
  mix: {battery: 0.4, water_heater: 0.35, ev_charger: 0.25}
  drift: 0.15
  noise_hz: 0.005
  chatty: {share: 0.01, factor: 20}
  clock: {skew: 1m0s, drift_ppm: 100.0}
  hostile: {share: 0.02}
network: {rtt: 40ms, rtt_p99: 300ms, loss: 0.01, duplicate: 0.005, sticky: 0.8, burst: 2s, rebind: 30s}
frequency:
  points: [[0s, 50.0], [4.17s, 50.0], [5.11s, 49.45], [9.78s, 49.45], [10.18s, 50.0], [20.67s, 50.0], [21.36s, 49.7], [25.05s, 49.7], [25.45s, 50.0]]
faults:
  - {at: 11.11s, do: wipe, node: ["leader:north", 4], for: 2.74s}
  - {at: 11.71s, do: pause, node: [0, 3, "leader:south"], for: 12.97s}
  - {at: 12.15s, do: reboot_devices, region: south, share: 1.0, for: 360ms}
  - {at: 21.1s, do: clock, node: "leader:north", by: -72h0m0s, for: 11.11s}
  - {at: 26.43s, do: kill, node: [0, "leader:south"], for: 80ms}
  - {at: 26.44s, do: meddle, for: 8.52s}
  - {at: 26.8s, do: kill, node: "leader:north", for: 400ms}
  - {at: 27.06s, do: starve, node: [0, "leader:north", "leader:south"], share: 0.9, for: 3.66s}
