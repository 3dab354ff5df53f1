name: brief-chaos-8820027
seed: 8820027
duration: 5m29s
cluster: {nodes: 5, zones: 3, zone_rtt: 2ms}
contract: {product: static, lease: 2m0s, sustain: 15m0s, cover_percent: 25}
regions:
  - {name: north, devices: 200, mw: 0.063, product: static}
  - {name: south, devices: 120, mw: 0.0315, product: nordic-ffr}
fleet:
  mix: {battery: 0.4, water_heater: 0.35, ev_charger: 0.25}
  drift: 0.15
  noise_hz: 0.005
  chatty: {share: 0.01, factor: 20}
  clock: {skew: 1m0s, drift_ppm: 100.0}
network: {rtt: 40ms, rtt_p99: 300ms, loss: 0.01, duplicate: 0.05}
frequency:
  points: [[0s, 50.0], [4.72s, 50.0], [5.9s, 49.6], [41.6s, 49.6], [42s, 50.0], [50.26s, 50.0], [50.84s, 49.6], [53.54s, 49.6], [53.94s, 50.0]]
faults:
  - {at: 43.08s, do: reboot_devices, region: north, share: 1.0, for: 300ms}
  - {at: 44.86s, do: kill, node: "leader:north", for: 1.94s}
  - {at: 46.38s, do: rollback, node: [1, "leader:north"], age: 28.74s, for: 320ms}
  - {at: 48.9s, do: isolate, node: ["leader:south", "leader:north"], for: 9.25s}
  - {at: 54.67s, do: rollback_devices, age: 36.9s, region: north, share: 0.2, for: 170ms}
  - {at: 55.94s, do: reboot_devices, region: south, share: 0.2, for: 490ms}
amendments:
  - at: 23.73s
    mw:
      north: 0.063
      south: 0.0315
    products:
      north: static
      south: droop
  - at: 2m28.42s
    mw:
      north: 0.035
      south: 0.0315
    products:
      north: nordic-fcr-d-up
      south: nordic-ffr
