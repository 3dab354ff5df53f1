name: brief-chaos-4294967382
seed: 4294967382
duration: 1m22s
cluster: {nodes: 5, zones: 3, zone_rtt: 2ms}
contract: {product: static, lease: 2m0s, sustain: 15m0s, cover_percent: 25}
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
network: {rtt: 40ms, rtt_p99: 300ms, loss: 0.08, duplicate: 0.05}
frequency:
  points: [[0s, 50.0], [3.81s, 50.0], [5.63s, 49.6], [7.63s, 49.6], [8.03s, 50.0], [12.6s, 50.0], [13.8s, 49.6], [16.73s, 49.6], [17.13s, 50.0]]
faults:
  - {at: 3.81s, do: meter, for: 3.04s}
  - {at: 4.65s, do: starve, node: "leader:north", share: 0.9, for: 2.85s}
  - {at: 8.96s, do: reboot_devices, share: 1.0, for: 7.17s}
  - {at: 9.92s, do: rollback_devices, age: 57.88s, share: 0.2, for: 5.67s}
  - {at: 9.93s, do: reboot_devices, region: south, share: 0.02, for: 6.24s}
  - {at: 18.08s, do: starve, node: "zone:2", share: 0.5, for: 1.09s}
  - {at: 19.13s, do: rollback_devices, age: 7.45s, share: 1.0, for: 2.53s}
  - {at: 1.29s, do: upgrade, node: 1, for: 70ms}
  - {at: 4.29s, do: upgrade, node: 2, for: 1.27s}
  - {at: 7.29s, do: upgrade, node: 3, for: 540ms}
  - {at: 10.29s, do: upgrade, node: 4, for: 330ms}
  - {at: 13.29s, do: upgrade, node: 0, for: 1.23s}
