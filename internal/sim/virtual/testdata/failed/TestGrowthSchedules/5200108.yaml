name: growth-chaos-5200108
seed: 5200108
duration: 5m36s
cluster: {nodes: 5, zones: 3, zone_rtt: 80ms, shard_size: 160}
contract: {product: droop, lease: 24s, sustain: 1m0s, cover_percent: 100}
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
  stuck: {share: 0.02}
network: {rtt: 120ms, rtt_p99: 900ms, loss: 0.01, duplicate: 0.005}
frequency:
  points: [[0s, 50.0], [59.26s, 50.0], [1m0.13s, 49.6], [1m4.19s, 49.6], [1m4.59s, 50.0], [1m8.23s, 50.0], [1m9.11s, 49.45], [1m12.94s, 49.45], [1m13.34s, 50.0]]
faults:
  - {at: 33.33s, do: cut_region, region: south, for: 42.53s}
  - {at: 1m5.48s, do: starve, node: 4, share: 0.5, for: 3.5s}
  - {at: 1m5.96s, do: starve, node: ["leader:south", 2], share: 0.9, for: 800ms}
  - {at: 1m6.15s, do: isolate, node: ["leader:north", 1, 4], one_way: true, for: 2.61s}
  - {at: 1m6.46s, do: rollback_devices, age: 2.89s, share: 0.02, for: 3.49s}
  - {at: 1m11.45s, do: starve, node: "leader:south", share: 0.5, for: 14.06s}
  - {at: 1m12.54s, do: reboot_devices, region: north, share: 1.0, for: 3.62s}
  - {at: 1m20.93s, do: reboot_devices, region: south, share: 0.2, for: 6.88s}
amendments:
  - at: 1m58s
    mw:
      added: 0.016
growth:
  - at: 1m3.19s
    enroll: {added: 40, north: 9}
  - at: 1m5.57s
    move: {from: north, to: south, devices: 21}
  - at: 1m10.78s
    enroll: {north: 80}
  - at: 1m11.6s
    move: {from: south, to: added, devices: 11}
  - at: 1m11.6s
    move: {from: north, to: added, devices: 40}
  - at: 1m11.6s
    move: {from: added, to: south, devices: 51}
