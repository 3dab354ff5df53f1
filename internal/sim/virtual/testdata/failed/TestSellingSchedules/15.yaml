name: brief-chaos-15
seed: 15
duration: 3m45s
cluster: {nodes: 5, zones: 3, zone_rtt: 80ms}
contract: {product: static, lease: 24s, sustain: 15m0s, cover_percent: 25}
regions:
  - {name: north, devices: 200, mw: 0.063, product: nordic-fcr-d-up-static}
  - {name: south, devices: 120, mw: 0.0315, product: nordic-fcr-d-up-static}
fleet:
  mix: {battery: 0.4, water_heater: 0.35, ev_charger: 0.25}
  drift: 0.15
  noise_hz: 0.005
  chatty: {share: 0.01, factor: 20}
  clock: {skew: 1m0s, drift_ppm: 100.0}
  stuck: {share: 0.005}
network: {rtt: 40ms, rtt_p99: 300ms, loss: 0.01, duplicate: 0.005, sticky: 0.8, burst: 2s, rebind: 30s}
frequency:
  points: [[0s, 50.0], [5.31s, 50.0], [5.96s, 49.45], [9.08s, 49.45], [9.48s, 49.875], [54.29s, 49.875], [55.29s, 49.45], [59.21s, 49.45], [59.61s, 50.0]]
faults:
  - {at: 10.78s, do: clock, node: all, by: 25h0m0s, for: 200ms}
  - {at: 10.94s, do: meter, hz: 50.0, for: 130ms}
  - {at: 11.19s, do: rollback, node: ["leader:north", 0], age: 10.37s, for: 220ms}
  - {at: 1.23s, do: reboot_meter, for: 19.82s}
amendments:
  - at: 6.4s
    for: 31.97s
    stand_down: [south]
  - at: 1m4.44s
    mw:
      north: 0.063
      south: 0.0315
    products:
      north: nordic-ffr
      south: nordic-ffr
