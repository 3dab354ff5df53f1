name: reboots-9601249
seed: 9601249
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
  stuck: {share: 0.1}
network: {rtt: 0s, rtt_p99: 0s, loss: 0.0, duplicate: 0.0}
frequency:
  points: [[0s, 50.0], [10s, 50.0], [10.5s, 49.6], [12s, 49.6], [12.5s, 50.0], [30s, 50.0], [30.5s, 49.6], [32s, 49.6], [32.5s, 50.0], [50s, 50.0], [50.5s, 49.75], [52s, 49.75], [52.5s, 50.0], [1m10s, 50.0], [1m10.5s, 49.6], [1m12s, 49.6], [1m12.5s, 50.0]]
faults:
  - {at: 17.059s, do: clock, node: all, by: -20s, for: 40s}
  - {at: 1m8.173s, do: clock, node: [3, 4], by: 3s, for: 2s}
  - {at: 1m21.678s, do: clock, node: [3, 4], by: 20s, for: 5s}
  - {at: 47.081s, do: kill, node: all, for: 3s}
  - {at: 2.825s, do: meter, by: -20s, for: 19s}
  - {at: 22.307s, do: meter, for: 32s}
  - {at: 1m17.348s, do: meter, for: 9s}
  - {at: 55.056s, do: cut_region, region: north, for: 31s}
  - {at: 3.857s, do: reboot_devices, share: 0.5, for: 6s}
  - {at: 17.389s, do: reboot_devices, share: 0.5, for: 4s}
  - {at: 25.034s, do: reboot_devices, share: 0.5, for: 8s}
  - {at: 50.351s, do: reboot_devices, share: 0.5, for: 4s}
  - {at: 1m17.867s, do: reboot_devices, share: 0.5, for: 5s}
  - {at: 1m23.569s, do: reboot_devices, share: 0.5, for: 3s}
  - {at: 31.744s, do: reboot_meter, for: 1.084s}
