# Regions come and go faster than their loans, under short responses that reach the sustain time.
name: flapping
duration: 105s
contract: {product: static, lease: 6s, sustain: 10s}
regions:
  - {name: north, devices: 2400, mw: 1.8}
  - {name: south, devices: 1200, mw: 0.9}
  - {name: islands, devices: 400, mw: 0.3}
fleet:
  chatty: {share: 0.01, factor: 20}
  clock: {skew: 1h, drift_ppm: 200}
network: {rtt: 120ms, rtt_p99: 900ms, loss: 0.03, duplicate: 0.05}
frequency:
  points: [[0s, 50.0], [13s, 50.0], [19s, 49.45], [30s, 49.45], [30.4s, 49.83], [33s, 49.83], [33.4s, 50.0],
    [34.2s, 50.0], [34.6s, 49.6], [36s, 49.6], [36.4s, 50.0]]
faults:
  - {at: 0s, do: cut_region, region: south, for: 14s}
  - {at: 11s, do: cut_region, region: north, for: 9s}
  - {at: 18s, do: cut_region, region: south, for: 20s}
  - {at: 15s, do: kill, node: ["leader:south", "leader:north"], for: 2s}
  - {at: 21s, do: reboot_devices, share: 1, region: islands, for: 2s}
  - {at: 28s, do: isolate, node: ["leader:north", any], for: 10s}
  - {at: 37.4s, do: wipe, node: [any, any], for: 3s}
