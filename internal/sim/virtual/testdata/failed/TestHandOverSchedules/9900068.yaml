name: hand-over-9900068
seed: 9900068
duration: 3m10s
cluster: {nodes: 5}
contract: {product: static, lease: 12s, sustain: 20s, cover_percent: 100}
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
  points: [[0s, 50.0], [29s, 50.0], [29.5s, 49.79], [35s, 49.79], [35.5s, 50.0], [50s, 50.0], [50.5s, 49.75], [1m35s, 49.75], [1m35.5s, 50.0], [1m46s, 50.0], [1m46.5s, 49.81], [1m52s, 49.81], [1m52.5s, 50.0]]
faults:
  - {at: 17.078s, do: cut_region, region: north, lose: requests, share: 0.8, for: 1m0s}
  - {at: 1m33.462s, do: cut_region, region: north, share: 0.3, for: 29s}
  - {at: 1m19.647s, do: cut_region, region: south, lose: replies, share: 0.8, for: 28s}
  - {at: 50.502s, do: reboot_devices, region: east, share: 0.2, for: 11s}
  - {at: 1m19.646s, do: reboot_devices, region: south, share: 1.0, for: 12s}
  - {at: 16.839s, do: pause, node: [0, 1, 2], for: 5s}
  - {at: 1m48.662s, do: isolate, node: "leader:north", for: 6s}
amendments:
  - at: 47s
    for: 20s
    product: static
    mw:
      north: 0.035
      south: 0.04
  - at: 1m52s
    for: 12s
    mw:
      north: 0.05
      south: 0.025
