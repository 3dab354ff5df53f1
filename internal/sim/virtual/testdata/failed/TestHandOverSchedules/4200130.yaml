name: hand-over-4200130
seed: 4200130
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
  points: [[0s, 50.0], [36s, 50.0], [36.5s, 49.75], [1m6s, 49.75], [1m6.5s, 50.0], [1m46s, 50.0], [1m46.5s, 49.79], [2m1s, 49.79], [2m1.5s, 50.0]]
faults:
  - {at: 9.842s, do: cut_region, region: north, lose: replies, for: 55s}
  - {at: 1m31.135s, do: cut_region, region: north, share: 0.3, for: 38s}
  - {at: 50.658s, do: cut_region, region: south, share: 0.3, for: 3s}
  - {at: 21.392s, do: reboot_devices, region: south, share: 0.5, for: 7s}
  - {at: 56.883s, do: reboot_devices, region: east, share: 0.5, for: 17s}
  - {at: 1m28.334s, do: reboot_devices, region: south, share: 0.2, for: 8s}
  - {at: 1m48.397s, do: reboot_devices, region: north, share: 1.0, for: 12s}
  - {at: 54.048s, do: kill, node: "leader:north", for: 18s}
  - {at: 1m15.697s, do: isolate, node: [0, 1, 2], for: 5s}
  - {at: 1m36.383s, do: kill, node: [3, 4], for: 7s}
amendments:
  - at: 59s
    for: 12s
    mw:
      north: 0.05
      south: 0.05
