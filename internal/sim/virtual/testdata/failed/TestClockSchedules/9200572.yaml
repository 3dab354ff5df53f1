name: clocks-9200572
seed: 9200572
duration: 1m50s
cluster: {nodes: 5}
contract: {product: static, lease: 12s, sustain: 15m0s, cover_percent: 25}
regions:
  - {name: north, devices: 60, mw: 0.035}
  - {name: south, devices: 40, mw: 0.02}
fleet:
  mix: {battery: 0.4, water_heater: 0.35, ev_charger: 0.25}
  drift: 0.15
  noise_hz: 0.005
  chatty: {share: 0.0, factor: 1}
  clock: {skew: 0s, drift_ppm: 400.0}
network: {rtt: 0s, rtt_p99: 0s, loss: 0.0, duplicate: 0.0}
frequency:
  points: [[0s, 50.0], [10s, 50.0], [10.5s, 49.6], [12s, 49.6], [12.5s, 50.0], [30s, 50.0], [30.5s, 49.75], [36s, 49.75], [36.5s, 50.0], [50s, 50.0], [50.5s, 49.75], [56s, 49.75], [56.5s, 50.0], [1m10s, 50.0], [1m10.5s, 49.6], [1m12s, 49.6], [1m12.5s, 50.0]]
faults:
  - {at: 3.805s, do: clock, node: [3, 4], by: -40s, for: 34s}
  - {at: 47.857s, do: clock, node: all, by: -40s, for: 39s}
  - {at: 22.144s, do: kill, node: all, for: 2s}
  - {at: 1m6.462s, do: kill, node: [0, 1, 2], for: 2s}
  - {at: 1m16.297s, do: kill, node: all, for: 3s}
  - {at: 1m21.256s, do: kill, node: all, for: 2s}
  - {at: 1m2.859s, do: meter, by: -20s, for: 24s}
  - {at: 51.749s, do: cut_region, region: north, for: 27s}
  - {at: 24.706s, do: reboot_devices, share: 0.5, for: 2s}
  - {at: 43.011s, do: reboot_devices, share: 0.5, for: 3s}
  - {at: 50.041s, do: reboot_devices, share: 0.5, for: 5s}
  - {at: 1m6.045s, do: reboot_devices, share: 0.5, for: 4s}
  - {at: 1m21.392s, do: reboot_devices, share: 0.5, for: 5s}
