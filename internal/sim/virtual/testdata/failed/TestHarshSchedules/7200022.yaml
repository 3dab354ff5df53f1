name: brief-chaos-4302167318
seed: 4302167318
duration: 2m54s
cluster: {nodes: 5, zones: 3, zone_rtt: 30ms}
contract: {product: droop, lease: 24s, sustain: 15m0s, cover_percent: 25}
regions:
  - {name: north, devices: 200, mw: 0.14}
  - {name: south, devices: 120, mw: 0.07}
fleet:
  mix: {battery: 0.4, water_heater: 0.35, ev_charger: 0.25}
  drift: 0.15
  noise_hz: 0.005
  chatty: {share: 0.01, factor: 20}
  clock: {skew: 1m0s, drift_ppm: 100.0}
  hostile: {share: 0.005}
  stuck: {share: 0.02}
network: {rtt: 120ms, rtt_p99: 900ms, loss: 0.01, duplicate: 0.05, sticky: 0.8, burst: 2s, rebind: 10m0s}
frequency:
  points: [[0s, 50.0], [58.14s, 50.0], [59.89s, 49.6], [1m37.93s, 49.6], [1m38.33s, 50.0], [1m41.27s, 50.0], [1m42.75s, 49.45], [1m45.24s, 49.45], [1m45.64s, 50.0]]
faults:
  - {at: 31.88s, do: cut_region, region: south, for: 1m9.21s}
  - {at: 52.54s, do: meddle, for: 38.98s}
  - {at: 1m32.3s, do: meddle, for: 3.55s}
  - {at: 1m37.45s, do: meddle, for: 18.96s}
  - {at: 1m39.35s, do: reboot_devices, share: 0.02, for: 13.68s}
  - {at: 1m40.12s, do: reboot_devices, share: 1.0, for: 1.73s}
  - {at: 1m47.2s, do: clock, node: all, by: 25h0m0s, for: 9.54s}
  - {at: 1m51.31s, do: wipe, node: [2, "leader:south"], for: 310ms}
  - {at: 1m24.51s, do: upgrade, node: 2, for: 630ms}
  - {at: 1m27.51s, do: upgrade, node: 3, for: 10ms}
  - {at: 1m30.51s, do: upgrade, node: 0, for: 510ms}
  - {at: 1m33.51s, do: upgrade, node: 1, for: 180ms}
  - {at: 1m36.51s, do: upgrade, node: 4, for: 1.49s}
