name: hand-over-8820027
seed: 8820027
duration: 3m10s
cluster: {nodes: 5}
contract: {product: droop, lease: 12s, sustain: 15m0s, cover_percent: 25}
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
  points: [[0s, 50.0], [59s, 50.0], [59.5s, 49.79], [1m5s, 49.79], [1m5.5s, 50.0], [1m31s, 50.0], [1m31.5s, 49.6], [2m9s, 49.6], [2m9.5s, 50.0]]
faults:
  - {at: 29.447s, do: cut_region, region: north, lose: replies, for: 1m7s}
  - {at: 1m58.51s, do: cut_region, region: north, share: 0.3, for: 11s}
  - {at: 1m51.482s, do: cut_region, region: south, lose: replies, for: 18s}
  - {at: 4.707s, do: reboot_devices, region: east, share: 1.0, for: 18s}
  - {at: 1m17.271s, do: reboot_devices, region: south, share: 0.5, for: 5s}
  - {at: 2m4.057s, do: reboot_devices, region: east, share: 0.2, for: 5s}
  - {at: 22.783s, do: isolate, node: [3, 4], for: 14s}
  - {at: 1m18.024s, do: pause, node: [0, 1, 2], for: 4s}
  - {at: 1m47.308s, do: isolate, node: [3, 4], for: 14s}
