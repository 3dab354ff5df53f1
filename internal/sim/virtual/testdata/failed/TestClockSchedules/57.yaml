name: clocks-57
seed: 57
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
  points: [[0s, 50.0], [10s, 50.0], [10.5s, 49.6], [12s, 49.6], [12.5s, 50.0], [30s, 50.0], [30.5s, 49.75], [32s, 49.75], [32.5s, 50.0], [50s, 50.0], [50.5s, 49.6], [52s, 49.6], [52.5s, 50.0], [1m10s, 50.0], [1m10.5s, 49.6], [1m12s, 49.6], [1m12.5s, 50.0]]
faults:
  - {at: 21.78s, do: clock, node: all, by: 40s, for: 10s}
  - {at: 37.117s, do: clock, node: all, by: -20s, for: 35s}
  - {at: 4.81s, do: kill, node: [0, 1, 2], for: 2s}
  - {at: 46.523s, do: kill, node: [0, 1, 2], for: 2s}
  - {at: 56.201s, do: kill, node: [0, 1, 2], for: 3s}
  - {at: 1m19.445s, do: kill, node: all, for: 3s}
  - {at: 48.683s, do: meter, by: -20s, for: 5s}
  - {at: 1m9.862s, do: meter, for: 17s}
  - {at: 4.315s, do: cut_region, region: north, for: 12s}
  - {at: 30.654s, do: cut_region, region: north, for: 39s}
  - {at: 3.891s, do: reboot_devices, share: 0.5, for: 1s}
  - {at: 21.348s, do: reboot_devices, share: 0.5, for: 7s}
  - {at: 45.125s, do: reboot_devices, share: 0.5, for: 4s}
  - {at: 56.835s, do: reboot_devices, share: 0.5, for: 7s}
  - {at: 1m11.426s, do: reboot_devices, share: 0.5, for: 8s}
