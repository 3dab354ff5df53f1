name: brief-chaos-8591200513
seed: 8591200513
duration: 1m13s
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
network: {rtt: 40ms, rtt_p99: 300ms, loss: 0.08, duplicate: 0.05}
frequency:
  points: [[0s, 50.0], [4.07s, 50.0], [5.35s, 49.6], [9.73s, 49.6], [10.13s, 50.0]]
faults:
  - {at: 3.82s, do: clock, node: [2, 0], by: 12s, for: 12.88s}
  - {at: 10.95s, do: kill, node: all, for: 1.73s}
  - {at: 11.9s, do: rollback_devices, age: 6.73s, share: 1.0, for: 320ms}
  - {at: 1.49s, do: reboot_meter, for: 4.78s}
