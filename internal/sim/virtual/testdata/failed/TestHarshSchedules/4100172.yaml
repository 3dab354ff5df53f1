name: whole-chaos-4299067468
seed: 4299067468
duration: 1m27s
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
network: {rtt: 120ms, rtt_p99: 900ms, loss: 0.01, duplicate: 0.005}
frequency:
  points: [[0s, 50.0], [3.13s, 50.0], [3.91s, 49.7], [8.47s, 49.7], [8.87s, 50.0], [15.82s, 50.0], [17.34s, 49.7], [20.73s, 49.7], [21.13s, 50.0]]
faults:
  - {at: 6.22s, do: isolate, node: "leader:north", for: 330ms}
  - {at: 9.3s, do: meter, for: 9.13s}
  - {at: 9.81s, do: rollback, node: 0, age: 9.24s, for: 3.73s}
  - {at: 10.08s, do: isolate, node: [0, "leader:north", 4], for: 1.19s}
  - {at: 12.53s, do: clock, node: [0, "leader:north"], by: -25h0m0s, for: 19.11s}
  - {at: 22.69s, do: isolate, node: "zone:2", one_way: true, for: 190ms}
  - {at: 22.91s, do: reboot_devices, share: 1.0, for: 3.51s}
  - {at: 40ms, do: upgrade, node: 4, for: 190ms}
  - {at: 2.31s, do: upgrade, node: 3, for: 370ms}
  - {at: 4.58s, do: upgrade, node: 2, for: 920ms}
  - {at: 6.85s, do: upgrade, node: 1, for: 170ms}
  - {at: 9.12s, do: upgrade, node: 0, for: 700ms}
  - {at: 170ms, do: reboot_meter, for: 15.38s}
amendments:
  - at: 2.5s
    mw:
      north: 0.112
      south: 0.056
