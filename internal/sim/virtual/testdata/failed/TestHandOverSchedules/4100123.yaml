name: hand-over-4100123
seed: 4100123
duration: 3m10s
cluster: {nodes: 5}
contract: {product: static, lease: 12s, sustain: 15m0s, cover_percent: 25}
regions:
  - {name: north, devices: 100, mw: 0.06}
  - {name: south, devices: 70, mw: 0.04}
  - {name: east, devices: 70, mw: 0.03}
fleet:
  mix: {battery: 0.4, water_heater: 0.35, ev_charger: 0.25}
  drift: 0.15
  noise_hz: 0.005
  chatty: {share: 0.0, factor: 1}
  clock: {skew: 0s, drift_ppm: 0.0}
network: {rtt: 120ms, rtt_p99: 900ms, loss: 0.01, duplicate: 0.0}
frequency:
  points: [[0s, 50.0], [8s, 50.0], [8.5s, 49.5], [14s, 49.5], [14.5s, 50.0], [49s, 50.0], [49.5s, 49.5], [1m19s, 49.5], [1m19.5s, 50.0]]
faults:
  - {at: 14.545s, do: cut_region, region: north, share: 0.3, for: 1s}
  - {at: 34.334s, do: cut_region, region: north, for: 38s}
  - {at: 1m38.536s, do: cut_region, region: north, lose: requests, for: 31s}
  - {at: 41ms, do: cut_region, region: south, lose: replies, share: 0.8, for: 9s}
  - {at: 1m9.822s, do: cut_region, region: south, for: 29s}
  - {at: 1m55.111s, do: cut_region, region: south, lose: replies, share: 0.8, for: 14s}
  - {at: 52.515s, do: reboot_devices, region: east, share: 1.0, for: 13s}
  - {at: 1m30.159s, do: reboot_devices, region: north, share: 0.5, for: 2s}
  - {at: 16.103s, do: pause, node: "leader:north", for: 16s}
  - {at: 41.217s, do: pause, node: [0, 1, 2], for: 5s}
  - {at: 1m18.126s, do: pause, node: [3, 4], for: 17s}
amendments:
  - at: 49s
    product: droop
    mw:
      north: 0.07
      south: 0.025
  - at: 1m23s
    for: 20s
    product: droop
    mw:
      north: 0.05
      south: 0.04
