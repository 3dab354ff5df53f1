name: hand-over-4100084
seed: 4100084
duration: 3m10s
cluster: {nodes: 5}
contract: {product: static, lease: 12s, sustain: 20s, cover_percent: 100}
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
  points: [[0s, 50.0], [48s, 50.0], [48.5s, 49.6], [50s, 49.6], [50.5s, 50.0], [1m19s, 50.0], [1m19.5s, 49.79], [1m49s, 49.79], [1m49.5s, 50.0]]
faults:
  - {at: 28.752s, do: cut_region, region: north, share: 0.3, for: 55s}
  - {at: 1m27.858s, do: cut_region, region: north, for: 39s}
  - {at: 16.656s, do: cut_region, region: south, share: 0.8, for: 17s}
  - {at: 48.777s, do: cut_region, region: south, share: 0.8, for: 7s}
  - {at: 1m48.695s, do: cut_region, region: south, for: 8s}
  - {at: 5.811s, do: reboot_devices, region: north, share: 1.0, for: 7s}
  - {at: 29.188s, do: reboot_devices, region: south, share: 0.5, for: 14s}
  - {at: 1m18.772s, do: reboot_devices, region: east, share: 0.5, for: 3s}
  - {at: 1m22.273s, do: reboot_devices, region: south, share: 0.2, for: 12s}
  - {at: 34.482s, do: pause, node: [0, 1, 2], for: 25s}
  - {at: 1m31.382s, do: kill, node: [0, 1, 2], for: 11s}
amendments:
  - at: 49s
    for: 20s
    product: droop
    mw:
      north: 0.05
      south: 0.05
