name: hand-over-4100031
seed: 4100031
duration: 3m10s
cluster: {nodes: 5}
contract: {product: static, lease: 12s, sustain: 20s, cover_percent: 25}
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
  points: [[0s, 50.0], [57s, 50.0], [57.5s, 49.6], [1m27s, 49.6], [1m27.5s, 50.0]]
faults:
  - {at: 13.583s, do: cut_region, region: north, for: 1m5s}
  - {at: 1m34.042s, do: cut_region, region: north, for: 15s}
  - {at: 1m23.749s, do: cut_region, region: south, lose: requests, for: 33s}
  - {at: 2m3.827s, do: cut_region, region: south, share: 0.3, for: 6s}
  - {at: 17.643s, do: reboot_devices, region: north, share: 0.5, for: 10s}
  - {at: 59.292s, do: reboot_devices, region: east, share: 0.5, for: 14s}
  - {at: 1m20.283s, do: reboot_devices, region: south, share: 0.2, for: 11s}
  - {at: 1m32.71s, do: reboot_devices, region: south, share: 0.2, for: 10s}
  - {at: 1m13.602s, do: kill, node: [0, 1, 2], for: 20s}
