name: hand-over-9800131
seed: 9800131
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
  points: [[0s, 50.0], [36s, 50.0], [36.5s, 49.6], [38s, 49.6], [38.5s, 50.0], [50s, 50.0], [50.5s, 49.79], [56s, 49.79], [56.5s, 50.0], [1m25s, 50.0], [1m25.5s, 49.5], [2m9s, 49.5], [2m9.5s, 50.0]]
faults:
  - {at: 3.213s, do: cut_region, region: north, lose: replies, share: 0.8, for: 33s}
  - {at: 55.837s, do: cut_region, region: north, lose: replies, share: 0.3, for: 58s}
  - {at: 2m6.589s, do: cut_region, region: north, for: 3s}
  - {at: 1m44.361s, do: cut_region, region: south, share: 0.3, for: 11s}
  - {at: 4.127s, do: reboot_devices, region: south, share: 0.5, for: 3s}
  - {at: 1m2.877s, do: reboot_devices, region: south, share: 0.5, for: 9s}
  - {at: 1m43.842s, do: reboot_devices, region: north, share: 0.2, for: 15s}
  - {at: 1m1.808s, do: pause, node: [3, 4], for: 17s}
amendments:
  - at: 54s
    for: 12s
    mw:
      north: 0.07
      south: 0.04
