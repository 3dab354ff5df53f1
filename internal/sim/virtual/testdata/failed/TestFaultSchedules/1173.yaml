name: brief-chaos-1173
seed: 1173
duration: 1m17s
cluster: {nodes: 5, zones: 3, zone_rtt: 30ms}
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
  stuck: {share: 0.02}
network: {rtt: 40ms, rtt_p99: 300ms, loss: 0.03, duplicate: 0.05}
frequency:
  points: [[0s, 50.0], [5.29s, 50.0], [6.81s, 49.7], [11.76s, 49.7], [12.16s, 50.0], [22.9s, 50.0], [24.72s, 49.6], [29.28s, 49.6], [29.68s, 50.0]]
faults:
  - {at: 12.91s, do: reboot_devices, region: north, share: 1.0, for: 3.19s}
  - {at: 13.3s, do: isolate, node: ["leader:south", 3, "leader:north"], one_way: true, for: 2.25s}
  - {at: 19.84s, do: clock, node: ["leader:north", 0], by: -72h0m0s, for: 7.52s}
  - {at: 30.69s, do: meddle, for: 80ms}
  - {at: 31.58s, do: meddle, for: 2.88s}
  - {at: 35.58s, do: isolate, node: 4, one_way: true, for: 2.77s}
