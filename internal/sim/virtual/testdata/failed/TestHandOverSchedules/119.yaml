name: hand-over-119
seed: 119
duration: 2m55s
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
network: {rtt: 120ms, rtt_p99: 900ms, loss: 0.01, duplicate: 0.0}
frequency:
  points: [[0s, 50.0], [11s, 50.0], [11.5s, 49.6], [17s, 49.6], [17.5s, 50.0], [47s, 50.0], [47.5s, 49.79], [1m17s, 49.79], [1m17.5s, 50.0], [1m50s, 50.0], [1m50.5s, 49.75], [1m56s, 49.75], [1m56.5s, 50.0]]
faults:
  - {at: 7.477s, do: cut_region, region: north, for: 11s}
  - {at: 41.652s, do: cut_region, region: north, for: 1m6s}
  - {at: 1m57.847s, do: cut_region, region: north, for: 18s}
  - {at: 24.84s, do: cut_region, region: south, for: 24s}
  - {at: 1m47.088s, do: cut_region, region: south, for: 12s}
  - {at: 23.782s, do: reboot_devices, region: north, share: 0.5, for: 14s}
  - {at: 1m33.736s, do: reboot_devices, region: south, share: 0.5, for: 9s}
  - {at: 1m47.006s, do: reboot_devices, region: south, share: 0.5, for: 16s}
  - {at: 5.629s, do: kill, node: [0, 1, 2], for: 15s}
  - {at: 1m29.559s, do: pause, node: [0, 1, 2], for: 25s}
amendments:
  - at: 1m47s
    mw:
      north: 0.08
      south: 0.05
