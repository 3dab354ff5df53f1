name: brief-chaos-5
seed: 5
duration: 4m28s
cluster: {nodes: 5}
contract: {product: droop, lease: 24s, sustain: 15m0s, cover_percent: 25}
regions:
  - {name: north, devices: 200, mw: 0.063, product: nordic-fcr-d-up-static}
  - {name: south, devices: 120, mw: 0.0175, product: nordic-fcr-d-up}
fleet:
  mix: {battery: 0.4, water_heater: 0.35, ev_charger: 0.25}
  drift: 0.15
  noise_hz: 0.005
  chatty: {share: 0.01, factor: 20}
  clock: {skew: 1m0s, drift_ppm: 100.0}
  unsteady: {share: 0.3}
network: {rtt: 120ms, rtt_p99: 900ms, loss: 0.01, duplicate: 0.005, sticky: 0.8, burst: 2s, rebind: 30s}
frequency:
  points: [[0s, 50.0], [58.84s, 50.0], [59.95s, 49.45], [1m3.72s, 49.45], [1m4.12s, 49.925], [1m38.25s, 49.925], [1m39.25s, 49.6], [1m41.62s, 49.6], [1m42.02s, 50.0]]
faults:
  - {at: 30.83s, do: cut_region, region: north, for: 40.7s}
  - {at: 1m5.7s, do: rollback_devices, age: 410ms, share: 0.02, for: 2.78s}
  - {at: 1m6.17s, do: rollback_devices, age: 46.23s, region: north, share: 0.2, for: 3.77s}
  - {at: 1m5.17s, do: reboot_meter, for: 430ms}
amendments:
  - at: 47.46s
    mw:
      south: 0.0
  - at: 1m11.46s
    for: 31.97s
    mw:
      south: 0.0175
  - at: 2m8.41s
    mw:
      north: 0.063
      south: 0.0315
    products:
      north: droop
      south: droop
