name: brief-chaos-4302267387
seed: 4302267387
duration: 2m20s
cluster: {nodes: 5, zones: 3, zone_rtt: 2ms}
contract: {product: static, lease: 24s, sustain: 15m0s, cover_percent: 100}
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
network: {rtt: 40ms, rtt_p99: 300ms, loss: 0.01, duplicate: 0.005, sticky: 0.8, burst: 2s, rebind: 30s}
frequency:
  points: [[0s, 50.0], [59.59s, 50.0], [1m0.29s, 49.45], [1m4.62s, 49.45], [1m5.02s, 50.0], [1m11.61s, 50.0], [1m13.26s, 49.6], [1m17.41s, 49.6], [1m17.81s, 50.0]]
faults:
  - {at: 33.68s, do: cut_region, region: south, for: 40.65s}
  - {at: 1m5.91s, do: clock, node: ["leader:south", 3], by: -3s, for: 140ms}
  - {at: 1m6.79s, do: cut_region, region: south, for: 11.56s}
  - {at: 1m7.07s, do: clock, node: 3, by: -1h0m0s, for: 12.25s}
  - {at: 1m9.55s, do: cut_region, region: south, for: 440ms}
  - {at: 1m18.58s, do: reboot_devices, share: 0.2, for: 290ms}
  - {at: 1m19.38s, do: reboot_devices, region: south, share: 0.2, for: 520ms}
