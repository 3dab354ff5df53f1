name: hand-over-8810004
seed: 8810004
duration: 3m10s
cluster: {nodes: 5}
contract: {product: droop, lease: 12s, sustain: 15m0s, cover_percent: 100}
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
  points: [[0s, 50.0], [38s, 50.0], [38.5s, 49.79], [53s, 49.79], [53.5s, 50.0], [1m18s, 50.0], [1m18.5s, 49.79], [1m24s, 49.79], [1m24.5s, 50.0], [1m44s, 50.0], [1m44.5s, 49.5], [2m9s, 49.5], [2m9.5s, 50.0]]
faults:
  - {at: 4.356s, do: cut_region, region: north, lose: replies, for: 44s}
  - {at: 1m12.881s, do: cut_region, region: north, share: 0.8, for: 57s}
  - {at: 1m29.505s, do: cut_region, region: south, share: 0.3, for: 26s}
  - {at: 5.538s, do: reboot_devices, region: east, share: 1.0, for: 19s}
  - {at: 41.002s, do: reboot_devices, region: south, share: 0.2, for: 13s}
  - {at: 1m6.548s, do: reboot_devices, region: south, share: 0.5, for: 16s}
  - {at: 2m7.079s, do: reboot_devices, region: east, share: 0.5, for: 2s}
  - {at: 40.816s, do: pause, node: "leader:north", for: 2s}
  - {at: 1m4.444s, do: pause, node: "leader:north", for: 11s}
