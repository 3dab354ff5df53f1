name: hand-over-9900077
seed: 9900077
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
network: {rtt: 0s, rtt_p99: 0s, loss: 0.0, duplicate: 0.0}
frequency:
  points: [[0s, 50.0], [42s, 50.0], [42.5s, 49.5], [48s, 49.5], [48.5s, 50.0], [1m2s, 50.0], [1m2.5s, 49.75], [1m32s, 49.75], [1m32.5s, 50.0], [2m2s, 50.0], [2m2.5s, 49.5], [2m8s, 49.5], [2m8.5s, 50.0]]
faults:
  - {at: 7.068s, do: cut_region, region: north, lose: replies, share: 0.8, for: 7s}
  - {at: 43.246s, do: cut_region, region: north, for: 35s}
  - {at: 1m22.472s, do: cut_region, region: north, lose: requests, for: 26s}
  - {at: 2m6.127s, do: cut_region, region: north, lose: replies, for: 3s}
  - {at: 26.505s, do: cut_region, region: south, lose: replies, for: 26s}
  - {at: 1m38.863s, do: cut_region, region: south, for: 10s}
  - {at: 35.168s, do: reboot_devices, region: east, share: 0.2, for: 5s}
  - {at: 52.32s, do: reboot_devices, region: east, share: 1.0, for: 19s}
  - {at: 1m53.814s, do: reboot_devices, region: south, share: 0.2, for: 10s}
  - {at: 5.445s, do: kill, node: "leader:north", for: 12s}
  - {at: 41.47s, do: isolate, node: [0, 1, 2], for: 13s}
  - {at: 1m6.196s, do: isolate, node: [3, 4], for: 4s}
  - {at: 1m11.065s, do: isolate, node: [3, 4], for: 3s}
amendments:
  - at: 40s
    for: 45s
    mw:
      north: 0.05
      south: 0.05
  - at: 2m6s
    mw:
      north: 0.05
      south: 0.05
