name: brief-chaos-4301167301
seed: 4301167301
duration: 1m41s
cluster: {nodes: 5, zones: 3, zone_rtt: 80ms}
contract: {product: static, lease: 12s, sustain: 15m0s, cover_percent: 25}
regions:
  - {name: north, devices: 200, mw: 0.14}
  - {name: south, devices: 120, mw: 0.07}
fleet:
  mix: {battery: 0.4, water_heater: 0.35, ev_charger: 0.25}
  drift: 0.15
  noise_hz: 0.005
  chatty: {share: 0.01, factor: 20}
  clock: {skew: 1m0s, drift_ppm: 100.0}
  hostile: {share: 0.005}
  stuck: {share: 0.005}
network: {rtt: 40ms, rtt_p99: 300ms, loss: 0.01, duplicate: 0.005, sticky: 0.8, burst: 2s, rebind: 30s}
frequency:
  points: [[0s, 50.0], [5.33s, 50.0], [5.89s, 49.7], [25.31s, 49.7], [25.71s, 50.0], [34.19s, 50.0], [36.12s, 49.7], [38.98s, 49.7], [39.38s, 50.0]]
faults:
  - {at: 4.27s, do: kill, node: all, for: 13.66s}
  - {at: 24.27s, do: kill, node: "leader:south", for: 1.01s}
  - {at: 26.59s, do: rollback_devices, age: 15.9s, share: 0.2, for: 200ms}
  - {at: 30.26s, do: rollback_devices, age: 21.23s, region: south, share: 1.0, for: 1.69s}
  - {at: 39.19s, do: rollback_devices, age: 19.72s, region: north, share: 1.0, for: 1.4s}
  - {at: 40.8s, do: kill, node: "zone:2", for: 1.31s}
  - {at: 3.76s, do: reboot_meter, for: 5.67s}
