name: hand-over-5100023
seed: 5100023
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
network: {rtt: 0s, rtt_p99: 0s, loss: 0.0, duplicate: 0.0}
frequency:
  points: [[0s, 50.0], [43s, 50.0], [43.5s, 49.75], [1m13s, 49.75], [1m13.5s, 50.0], [1m48s, 50.0], [1m48.5s, 49.79], [1m50s, 49.79], [1m50.5s, 50.0]]
faults:
  - {at: 22.756s, do: cut_region, region: north, lose: requests, for: 21s}
  - {at: 54.446s, do: cut_region, region: north, lose: replies, share: 0.8, for: 32s}
  - {at: 1m56.079s, do: cut_region, region: north, lose: replies, for: 2s}
  - {at: 2m5.662s, do: cut_region, region: north, lose: replies, share: 0.3, for: 4s}
  - {at: 46.724s, do: cut_region, region: south, lose: replies, share: 0.3, for: 27s}
  - {at: 7.465s, do: reboot_devices, region: east, share: 1.0, for: 19s}
  - {at: 47.691s, do: reboot_devices, region: east, share: 1.0, for: 1s}
  - {at: 1m2.154s, do: reboot_devices, region: north, share: 0.5, for: 8s}
  - {at: 1m29.756s, do: reboot_devices, region: north, share: 0.5, for: 11s}
  - {at: 1m47.433s, do: reboot_devices, region: east, share: 0.5, for: 19s}
  - {at: 1m18.623s, do: isolate, node: "leader:north", for: 7s}
amendments:
  - at: 46s
    product: droop
    mw:
      north: 0.07
      south: 0.025
