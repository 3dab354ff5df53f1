name: hand-over-4100007
seed: 4100007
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
  points: [[0s, 50.0], [47s, 50.0], [47.5s, 49.5], [1m2s, 49.5], [1m2.5s, 50.0], [1m10s, 50.0], [1m10.5s, 49.5], [1m55s, 49.5], [1m55.5s, 50.0]]
faults:
  - {at: 21.647s, do: cut_region, region: north, for: 52s}
  - {at: 1m40.285s, do: cut_region, region: north, lose: replies, for: 7s}
  - {at: 1m18.297s, do: cut_region, region: south, lose: replies, for: 21s}
  - {at: 32.635s, do: reboot_devices, region: east, share: 0.5, for: 5s}
  - {at: 1m35.35s, do: reboot_devices, region: south, share: 0.5, for: 20s}
  - {at: 37.18s, do: isolate, node: "leader:north", for: 3s}
  - {at: 1m13.694s, do: isolate, node: [3, 4], for: 4s}
  - {at: 1m21.825s, do: isolate, node: [0, 1, 2], for: 4s}
  - {at: 1m40.899s, do: isolate, node: [3, 4], for: 1s}
amendments:
  - at: 50s
    mw:
      north: 0.035
      south: 0.04
  - at: 1m23s
    product: droop
    mw:
      north: 0.035
      south: 0.04
