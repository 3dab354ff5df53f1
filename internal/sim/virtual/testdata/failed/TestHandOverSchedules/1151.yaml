name: hand-over-1151
seed: 1151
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
network: {rtt: 120ms, rtt_p99: 900ms, loss: 0.01, duplicate: 0.0}
frequency:
  points: [[0s, 50.0], [56s, 50.0], [56.5s, 49.6], [1m2s, 49.6], [1m2.5s, 50.0], [1m18s, 50.0], [1m18.5s, 49.5], [1m48s, 49.5], [1m48.5s, 50.0]]
faults:
  - {at: 22.776s, do: cut_region, region: north, lose: replies, share: 0.8, for: 36s}
  - {at: 1m21.162s, do: cut_region, region: north, lose: requests, share: 0.8, for: 48s}
  - {at: 1m26.572s, do: cut_region, region: south, lose: replies, for: 12s}
  - {at: 4.899s, do: reboot_devices, region: north, share: 0.2, for: 3s}
  - {at: 19.04s, do: reboot_devices, region: north, share: 0.2, for: 10s}
  - {at: 34.665s, do: reboot_devices, region: south, share: 0.2, for: 6s}
  - {at: 1m18.429s, do: reboot_devices, region: north, share: 1.0, for: 1s}
  - {at: 1m23.718s, do: reboot_devices, region: north, share: 0.5, for: 2s}
  - {at: 1m47.138s, do: reboot_devices, region: east, share: 1.0, for: 10s}
  - {at: 1m9.386s, do: pause, node: [3, 4], for: 25s}
