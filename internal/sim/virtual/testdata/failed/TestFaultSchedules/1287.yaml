name: brief-chaos-1287
seed: 1287
duration: 1m22s
cluster: {nodes: 5, zones: 3, zone_rtt: 80ms}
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
  hostile: {share: 0.02}
network: {rtt: 10ms, rtt_p99: 75ms, loss: 0.03, duplicate: 0.05}
frequency:
  points: [[0s, 50.0], [3.34s, 50.0], [4.8s, 49.45], [8.46s, 49.45], [8.86s, 50.0], [15.69s, 50.0], [16.89s, 49.7], [19.13s, 49.7], [19.53s, 50.0]]
faults:
  - {at: 2.87s, do: reboot_devices, region: north, share: 1.0, for: 14.73s}
  - {at: 3.86s, do: clock, node: all, by: -72h0m0s, for: 14.81s}
  - {at: 9.97s, do: clock, node: "leader:south", by: 1m30s, for: 16.55s}
  - {at: 20.85s, do: starve, node: ["leader:south", 0], share: 0.9, for: 1.06s}
  - {at: 20.91s, do: starve, node: "leader:south", share: 0.9, for: 1.28s}
  - {at: 20.99s, do: reboot_devices, share: 1.0, for: 430ms}
  - {at: 21.21s, do: kill, node: ["leader:south", 4], for: 120ms}
