name: hand-over-4100109
seed: 4100109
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
  points: [[0s, 50.0], [6s, 50.0], [6.5s, 49.81], [36s, 49.81], [36.5s, 50.0], [55s, 50.0], [55.5s, 49.6], [1m1s, 49.6], [1m1.5s, 50.0], [1m14s, 50.0], [1m14.5s, 49.79], [1m59s, 49.79], [1m59.5s, 50.0]]
faults:
  - {at: 17.693s, do: cut_region, region: north, lose: replies, for: 20s}
  - {at: 1m3.45s, do: cut_region, region: north, lose: replies, for: 2s}
  - {at: 1m23.577s, do: cut_region, region: north, lose: replies, for: 45s}
  - {at: 1m28.595s, do: cut_region, region: south, share: 0.3, for: 20s}
  - {at: 3.187s, do: reboot_devices, region: east, share: 0.5, for: 14s}
  - {at: 59.482s, do: reboot_devices, region: north, share: 1.0, for: 18s}
  - {at: 1m19.839s, do: reboot_devices, region: east, share: 1.0, for: 16s}
  - {at: 16.693s, do: isolate, node: [0, 1, 2], for: 22s}
  - {at: 45.6s, do: isolate, node: [0, 1, 2], for: 24s}
  - {at: 1m59.579s, do: pause, node: "leader:north", for: 10s}
amendments:
  - at: 54s
    for: 20s
    product: droop
    mw:
      north: 0.05
      south: 0.04
