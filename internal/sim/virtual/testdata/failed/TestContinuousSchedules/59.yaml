name: continuous-chaos-59
seed: 59
duration: 9m38s
cluster: {nodes: 5}
contract: {product: nordic-fcr-d-up, lease: 1m0s, sustain: 15m0s, cover_percent: 25}
regions:
  - {name: north, devices: 70, mw: 0.014}
  - {name: south, devices: 50, mw: 0.008}
fleet:
  homes: measured
  start: "10:58"
  mix: {battery: 1.0, water_heater: 0.0, ev_charger: 0.0}
  drift: 0.15
  noise_hz: 0.005
  chatty: {share: 0.01, factor: 20}
  clock: {skew: 1m0s, drift_ppm: 100.0}
  managed: {spot: 0.5, self_consumption: 0.5, continuous: true, charge: 0.4}
network: {rtt: 10ms, rtt_p99: 75ms, loss: 0.01, duplicate: 0.005, sticky: 0.8, burst: 2s, rebind: 30s}
frequency:
  points: [[0s, 50.0], [10.12s, 50.046], [29.86s, 49.995], [1m3.02s, 50.009], [1m17.99s, 49.97], [1m43.99s, 50.071], [2m2.05s, 50.104], [2m38.45s, 50.086], [2m58.9s, 50.032], [3m17.19s, 50.088], [3m42.36s, 49.943], [4m1.55s, 50.0], [4m4.57s, 50.0], [4m5.64s, 49.6], [4m10.13s, 49.6], [4m10.53s, 50.0], [4m16.93s, 50.0], [4m17.44s, 49.7], [4m21.43s, 49.7], [4m21.83s, 50.0], [4m51.83s, 50.0], [5m29.22s, 50.033], [5m47.64s, 50.026], [6m27.43s, 50.033], [7m4.44s, 50.053], [7m27.2s, 50.061], [8m0.97s, 49.98], [8m12.17s, 49.992], [8m23.37s, 50.061], [8m58.33s, 50.028], [9m14.58s, 49.964]]
faults:
  - {at: 4m11.45s, do: wipe, node: ["leader:north", "leader:south"], for: 5.59s}
  - {at: 4m11.98s, do: reboot_devices, share: 1.0, for: 3.46s}
  - {at: 4m12.15s, do: reboot_devices, share: 0.02, for: 6.02s}
  - {at: 4m14.65s, do: kill, node: ["leader:north", 3, 1], for: 330ms}
  - {at: 4m19.71s, do: reboot_devices, share: 0.2, for: 550ms}
  - {at: 4m22.87s, do: reboot_devices, region: north, share: 0.02, for: 3.74s}
  - {at: 4m23.6s, do: reboot_devices, region: south, share: 0.2, for: 1.48s}
  - {at: 4m23.73s, do: meddle, for: 490ms}
  - {at: 4m29.4s, do: kill, node: [1, 0], for: 170ms}
  - {at: 4m1.55s, do: upgrade, node: 2, for: 80ms}
  - {at: 4m4.52s, do: upgrade, node: 1, for: 710ms}
  - {at: 4m7.49s, do: upgrade, node: 3, for: 1.46s}
  - {at: 4m10.46s, do: upgrade, node: 0, for: 880ms}
  - {at: 4m13.43s, do: upgrade, node: 4, for: 1.21s}
continuous:
  product: nordic-fcr-n
  sales:
    - at: 1m30s
      for: 2m36.15s
      mw: {north: 0.0105, south: 0.015}
    - at: 4m6.15s
      for: 2m21.4s
      mw: {north: 0.021, south: 0.015}
