name: growth-chaos-5200001
seed: 5200001
duration: 2m45s
cluster: {nodes: 5, zones: 3, zone_rtt: 30ms, shard_size: 160}
contract: {product: droop, lease: 24s, sustain: 15m0s, cover_percent: 0}
regions:
  - {name: north, devices: 160, mw: 0.09}
  - {name: south, devices: 80, mw: 0.04}
  - {name: added, devices: 0, mw: 0.0}
fleet:
  mix: {battery: 0.4, water_heater: 0.35, ev_charger: 0.25}
  drift: 0.15
  noise_hz: 0.005
  chatty: {share: 0.01, factor: 20}
  clock: {skew: 1m0s, drift_ppm: 100.0}
  stuck: {share: 0.005}
network: {rtt: 120ms, rtt_p99: 900ms, loss: 0.08, duplicate: 0.005}
frequency:
  points: [[0s, 50.0], [1m0.44s, 50.0], [1m2.02s, 49.7], [1m4.27s, 49.7], [1m4.67s, 50.0]]
faults:
  - {at: 37.93s, do: cut_region, region: south, lose: requests, for: 35.48s}
  - {at: 1m5.61s, do: wipe, node: "leader:north", for: 150ms}
  - {at: 1m5.79s, do: clock, node: all, by: -1h0m0s, for: 1.04s}
  - {at: 1m6.07s, do: clock, node: 2, by: -72h0m0s, for: 8.87s}
amendments:
  - at: 1m44s
    mw:
      added: 0.016
growth:
  - at: 59.98s
    move: {from: north, to: south, devices: 21}
  - at: 1m4.08s
    enroll: {added: 40, north: 9}
  - at: 1m7.31s
    move: {from: south, to: added, devices: 11}
  - at: 1m8.45s
    enroll: {north: 80}
  - at: 1m8.45s
    move: {from: added, to: south, devices: 51}
  - at: 1m8.45s
    move: {from: north, to: added, devices: 40}
