name: reboots-9601923
seed: 9601923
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
  points: [[0s, 50.0], [10s, 50.0], [10.5s, 49.6], [12s, 49.6], [12.5s, 50.0], [30s, 50.0], [30.5s, 49.6], [32s, 49.6], [32.5s, 50.0], [50s, 50.0], [50.5s, 49.75], [52s, 49.75], [52.5s, 50.0], [1m10s, 50.0], [1m10.5s, 49.6], [1m16s, 49.6], [1m16.5s, 50.0]]
faults:
  - {at: 5.538s, do: clock, node: all, by: -20s, for: 6s}
  - {at: 20.212s, do: clock, node: all, by: 40s, for: 22s}
  - {at: 47.684s, do: clock, node: [0, 1, 2], by: -40s, for: 29s}
  - {at: 29.33s, do: kill, node: all, for: 1s}
  - {at: 1m15.792s, do: kill, node: [0, 1, 2], for: 2s}
  - {at: 53.586s, do: cut_region, region: north, for: 14s}
  - {at: 5.62s, do: reboot_devices, share: 0.5, for: 3s}
  - {at: 28.555s, do: reboot_devices, share: 0.5, for: 1s}
  - {at: 34.641s, do: reboot_devices, share: 0.5, for: 2s}
  - {at: 40.011s, do: reboot_devices, share: 0.5, for: 6s}
  - {at: 1m6.044s, do: reboot_devices, share: 0.5, for: 6s}
  - {at: 19.711s, do: reboot_meter, for: 1.626s}
  - {at: 1m20.377s, do: reboot_meter, for: 1.874s}
