name: hand-over-2024
seed: 2024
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
  points: [[0s, 50.0], [37s, 50.0], [37.5s, 49.79], [1m7s, 49.79], [1m7.5s, 50.0], [1m45s, 50.0], [1m45.5s, 49.75], [2m0s, 49.75], [2m0.5s, 50.0]]
faults:
  - {at: 16.609s, do: cut_region, region: north, lose: replies, share: 0.8, for: 16s}
  - {at: 43.374s, do: cut_region, region: north, share: 0.3, for: 12s}
  - {at: 1m7.436s, do: cut_region, region: north, for: 1m0s}
  - {at: 20.731s, do: cut_region, region: south, lose: replies, for: 7s}
  - {at: 2m3.602s, do: cut_region, region: south, lose: requests, share: 0.8, for: 3s}
  - {at: 22.683s, do: reboot_devices, region: east, share: 0.2, for: 11s}
  - {at: 41.179s, do: reboot_devices, region: east, share: 1.0, for: 1s}
  - {at: 1m18.522s, do: reboot_devices, region: south, share: 0.2, for: 5s}
  - {at: 1m25.359s, do: reboot_devices, region: south, share: 0.2, for: 18s}
  - {at: 8.743s, do: isolate, node: [3, 4], for: 19s}
  - {at: 45.551s, do: pause, node: [0, 1, 2], for: 2s}
  - {at: 1m6.264s, do: isolate, node: [3, 4], for: 16s}
