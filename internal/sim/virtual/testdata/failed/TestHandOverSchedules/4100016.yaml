name: hand-over-4100016
seed: 4100016
duration: 3m10s
cluster: {nodes: 5}
contract: {product: static, lease: 12s, sustain: 15m0s, cover_percent: 100}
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
  points: [[0s, 50.0], [14s, 50.0], [14.5s, 49.75], [29s, 49.75], [29.5s, 50.0], [1m8s, 50.0], [1m8.5s, 49.79], [1m23s, 49.79], [1m23.5s, 50.0]]
faults:
  - {at: 8.864s, do: cut_region, region: north, lose: replies, for: 52s}
  - {at: 1m15.087s, do: cut_region, region: north, lose: replies, share: 0.3, for: 8s}
  - {at: 1m40.171s, do: cut_region, region: north, for: 5s}
  - {at: 29.107s, do: cut_region, region: south, lose: replies, for: 11s}
  - {at: 4.862s, do: reboot_devices, region: north, share: 0.2, for: 3s}
  - {at: 46.899s, do: reboot_devices, region: east, share: 0.2, for: 1s}
  - {at: 1m0.039s, do: reboot_devices, region: north, share: 1.0, for: 9s}
  - {at: 1m24.827s, do: reboot_devices, region: east, share: 0.2, for: 7s}
  - {at: 1m46.749s, do: reboot_devices, region: north, share: 1.0, for: 1s}
  - {at: 46.605s, do: pause, node: [3, 4], for: 21s}
  - {at: 1m46.658s, do: isolate, node: "leader:north", for: 21s}
amendments:
  - at: 1m14s
    for: 20s
    product: static
    mw:
      north: 0.035
      south: 0.04
