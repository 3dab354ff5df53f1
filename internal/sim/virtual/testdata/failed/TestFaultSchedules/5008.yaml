name: whole-chaos-5008
seed: 5008
duration: 46s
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
  stuck: {share: 0.005}
network: {rtt: 10ms, rtt_p99: 75ms, loss: 0.01, duplicate: 0.005}
frequency:
  points: [[0s, 50.0], [5.16s, 50.0], [7.09s, 49.45], [9.73s, 49.45], [10.13s, 50.0]]
faults:
  - {at: 11.38s, do: kill, node: "zone:0", for: 2.21s}
  - {at: 11.4s, do: meter, for: 100ms}
  - {at: 11.75s, do: kill, node: "zone:1", for: 3.44s}
