name: brief-chaos-4301167321
seed: 4301167321
duration: 1m18s
cluster: {nodes: 5, zones: 3, zone_rtt: 30ms}
contract: {product: droop, lease: 12s, sustain: 15m0s, cover_percent: 25}
regions:
  - {name: north, devices: 200, mw: 0.14}
  - {name: south, devices: 120, mw: 0.07}
fleet:
  mix: {battery: 0.4, water_heater: 0.35, ev_charger: 0.25}
  drift: 0.15
  noise_hz: 0.005
  chatty: {share: 0.01, factor: 20}
  clock: {skew: 1m0s, drift_ppm: 100.0}
network: {rtt: 10ms, rtt_p99: 75ms, loss: 0.01, duplicate: 0.005}
frequency:
  points: [[0s, 50.0], [5.31s, 50.0], [6.81s, 49.7], [9.43s, 49.7], [9.83s, 50.0], [11.9s, 50.0], [12.64s, 49.7], [14.71s, 49.7], [15.11s, 50.0]]
faults:
  - {at: 8.97s, do: reboot_devices, region: south, share: 1.0, for: 1.92s}
  - {at: 10.44s, do: clock, node: ["leader:north", "leader:south"], by: 72h0m0s, for: 780ms}
  - {at: 11s, do: reboot_devices, region: south, share: 0.2, for: 1.9s}
  - {at: 11.35s, do: isolate, node: [1, 4], one_way: true, for: 400ms}
  - {at: 15.73s, do: reboot_devices, share: 1.0, for: 400ms}
  - {at: 16.95s, do: cut_region, region: north, lose: replies, share: 0.3, for: 270ms}
  - {at: 30ms, do: upgrade, node: 4, for: 1.05s}
  - {at: 2.17s, do: upgrade, node: 1, for: 80ms}
  - {at: 4.31s, do: upgrade, node: 3, for: 100ms}
  - {at: 6.45s, do: upgrade, node: 2, for: 970ms}
  - {at: 8.59s, do: upgrade, node: 0, for: 370ms}
amendments:
  - at: 4.45s
    product: droop
    mw:
      north: 0.161
      south: 0.056
