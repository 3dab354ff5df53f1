name: brief-chaos-2493507
seed: 2493507
duration: 3m4s
cluster: {nodes: 5, zones: 3, zone_rtt: 30ms}
contract: {product: static, lease: 12s, sustain: 15m0s, cover_percent: 25}
regions:
  - {name: north, devices: 200, mw: 0.063, product: nordic-ffr}
  - {name: south, devices: 120, mw: 0.0315, product: nordic-ffr}
fleet:
  mix: {battery: 0.4, water_heater: 0.35, ev_charger: 0.25}
  drift: 0.15
  noise_hz: 0.005
  chatty: {share: 0.01, factor: 20}
  clock: {skew: 1m0s, drift_ppm: 100.0}
  hostile: {share: 0.02}
network: {rtt: 40ms, rtt_p99: 300ms, loss: 0.03, duplicate: 0.05}
frequency:
  points: [[0s, 50.0], [4.15s, 50.0], [5.92s, 49.6], [8.91s, 49.6], [9.31s, 50.0], [12.76s, 50.0], [14.3s, 49.7], [17.77s, 49.7], [18.17s, 50.0]]
faults:
  - {at: 10.58s, do: pause, node: 2, for: 3.53s}
  - {at: 11.08s, do: wipe, node: "leader:south", for: 2.28s}
  - {at: 13.71s, do: rollback_devices, age: 1.76s, region: north, share: 0.02, for: 3.28s}
  - {at: 19.67s, do: reboot_devices, region: south, share: 0.2, for: 1.47s}
  - {at: 40ms, do: upgrade, node: 3, for: 820ms}
  - {at: 2.12s, do: upgrade, node: 0, for: 270ms}
  - {at: 4.2s, do: upgrade, node: 2, for: 160ms}
  - {at: 6.28s, do: upgrade, node: 4, for: 330ms}
  - {at: 8.36s, do: upgrade, node: 1, for: 240ms}
amendments:
  - at: 9.55s
    mw:
      north: 0.063
      south: 0.0315
    products:
      north: static
      south: nordic-ffr
  - at: 38.17s
    mw:
      north: 0.063
      south: 0.0315
    products:
      north: nordic-fcr-d-up-static
      south: droop
