name: hand-over-1265950
seed: 1265950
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
  points: [[0s, 50.0], [42s, 50.0], [42.5s, 49.79], [48s, 49.79], [48.5s, 50.0], [57s, 50.0], [57.5s, 49.75], [1m42s, 49.75], [1m42.5s, 50.0]]
faults:
  - {at: 12.733s, do: cut_region, region: north, lose: requests, share: 0.8, for: 39s}
  - {at: 52.279s, do: cut_region, region: north, lose: replies, for: 42s}
  - {at: 1m40.781s, do: cut_region, region: north, lose: requests, share: 0.3, for: 29s}
  - {at: 9.756s, do: cut_region, region: south, for: 19s}
  - {at: 1m22.681s, do: cut_region, region: south, lose: replies, for: 39s}
  - {at: 2m7.22s, do: cut_region, region: south, share: 0.3, for: 2s}
  - {at: 53.341s, do: reboot_devices, region: east, share: 1.0, for: 10s}
  - {at: 1m27.268s, do: reboot_devices, region: east, share: 0.2, for: 8s}
  - {at: 2m5.353s, do: reboot_devices, region: east, share: 0.2, for: 4s}
  - {at: 44.508s, do: kill, node: "leader:north", for: 14s}
amendments:
  - at: 43s
    for: 20s
    product: droop
    mw:
      north: 0.05
      south: 0.025
  - at: 1m31s
    product: droop
    mw:
      north: 0.035
      south: 0.04
