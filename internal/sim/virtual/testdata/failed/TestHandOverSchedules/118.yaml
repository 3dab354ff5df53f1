name: hand-over-118
seed: 118
duration: 2m55s
cluster: {nodes: 5}
contract: {product: droop, lease: 12s, sustain: 20s, cover_percent: 25}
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
  points: [[0s, 50.0], [37s, 50.0], [37.5s, 49.79], [1m7s, 49.79], [1m7.5s, 50.0], [1m18s, 50.0], [1m18.5s, 49.75], [1m20s, 49.75], [1m20.5s, 50.0], [1m37s, 50.0], [1m37.5s, 49.75], [1m43s, 49.75], [1m43.5s, 50.0]]
faults:
  - {at: 25.574s, do: cut_region, region: north, for: 45s}
  - {at: 1m22.842s, do: cut_region, region: north, for: 39s}
  - {at: 1m57.224s, do: cut_region, region: south, for: 18s}
  - {at: 7.527s, do: reboot_devices, region: east, share: 1.0, for: 6s}
  - {at: 17.414s, do: reboot_devices, region: north, share: 0.2, for: 18s}
  - {at: 1m3.029s, do: reboot_devices, region: east, share: 0.2, for: 10s}
  - {at: 2m2.145s, do: reboot_devices, region: east, share: 1.0, for: 6s}
  - {at: 23.159s, do: pause, node: [3, 4], for: 19s}
  - {at: 1m4.288s, do: isolate, node: [0, 1, 2], for: 25s}
  - {at: 1m57.687s, do: kill, node: [0, 1, 2], for: 4s}
amendments:
  - at: 1m28s
    mw:
      north: 0.04
      south: 0.03
