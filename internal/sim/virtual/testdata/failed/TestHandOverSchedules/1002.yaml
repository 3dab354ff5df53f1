name: hand-over-1002
seed: 1002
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
  points: [[0s, 50.0], [57s, 50.0], [57.5s, 49.5], [1m3s, 49.5], [1m3.5s, 50.0], [1m19s, 50.0], [1m19.5s, 49.75], [1m21s, 49.75], [1m21.5s, 50.0], [1m34s, 50.0], [1m34.5s, 49.81], [2m4s, 49.81], [2m4.5s, 50.0]]
faults:
  - {at: 6.089s, do: cut_region, region: north, for: 8s}
  - {at: 35.022s, do: cut_region, region: north, lose: replies, share: 0.8, for: 47s}
  - {at: 1m37.155s, do: cut_region, region: north, lose: replies, share: 0.3, for: 32s}
  - {at: 49.647s, do: cut_region, region: south, lose: replies, share: 0.8, for: 2s}
  - {at: 1m1.225s, do: cut_region, region: south, lose: replies, share: 0.8, for: 21s}
  - {at: 58.576s, do: reboot_devices, region: north, share: 0.5, for: 18s}
  - {at: 1m25.182s, do: reboot_devices, region: south, share: 0.5, for: 18s}
  - {at: 17.668s, do: kill, node: [0, 1, 2], for: 10s}
  - {at: 57.361s, do: pause, node: "leader:north", for: 17s}
amendments:
  - at: 57s
    for: 45s
    mw:
      north: 0.035
      south: 0.025
