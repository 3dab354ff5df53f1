name: whole-chaos-5300008
seed: 5300008
duration: 3m26s
cluster: {nodes: 5, zones: 3, zone_rtt: 80ms}
contract: {product: static, lease: 12s, sustain: 15m0s, cover_percent: 25}
regions:
  - {name: north, devices: 200, mw: 0.063, product: nordic-fcr-d-up-static}
  - {name: south, devices: 120, mw: 0.0175, product: nordic-fcr-d-up}
fleet:
  mix: {battery: 0.4, water_heater: 0.35, ev_charger: 0.25}
  drift: 0.15
  noise_hz: 0.005
  chatty: {share: 0.01, factor: 20}
  clock: {skew: 1m0s, drift_ppm: 100.0}
  stuck: {share: 0.005}
  unsteady: {share: 0.3}
network: {rtt: 120ms, rtt_p99: 900ms, loss: 0.01, duplicate: 0.005}
frequency:
  points: [[0s, 50.0], [4.82s, 50.0], [6.73s, 49.45], [31.4s, 49.45], [31.8s, 50.0], [35.91s, 50.0], [36.71s, 49.7], [39.43s, 49.7], [39.83s, 50.0]]
faults:
  - {at: 32.8s, do: reboot_devices, region: south, share: 1.0, for: 6.06s}
  - {at: 33.74s, do: cut_region, region: south, for: 70ms}
  - {at: 33.84s, do: starve, node: all, share: 0.9, for: 2.2s}
  - {at: 33.85s, do: reboot_devices, share: 1.0, for: 1.89s}
  - {at: 36.71s, do: reboot_devices, region: north, share: 0.2, for: 390ms}
  - {at: 41.43s, do: starve, node: [0, 2], share: 0.9, for: 1.88s}
  - {at: 41.44s, do: reboot_devices, region: south, share: 1.0, for: 2.35s}
  - {at: 41.65s, do: reboot_devices, region: south, share: 0.2, for: 2.9s}
  - {at: 45.22s, do: starve, node: [0, 4], share: 0.9, for: 7.41s}
  - {at: 24.1s, do: upgrade, node: 1, for: 1.24s}
  - {at: 27.1s, do: upgrade, node: 4, for: 60ms}
  - {at: 30.1s, do: upgrade, node: 2, for: 600ms}
  - {at: 33.1s, do: upgrade, node: 3, for: 370ms}
  - {at: 36.1s, do: upgrade, node: 0, for: 1.03s}
amendments:
  - at: 24.45s
    mw:
      north: 0.063
      south: 0.0315
    products:
      north: nordic-ffr
      south: nordic-ffr
  - at: 50.57s
    mw:
      north: 0.063
      south: 0.0315
    products:
      north: nordic-fcr-d-up-static
      south: nordic-fcr-d-up-static
