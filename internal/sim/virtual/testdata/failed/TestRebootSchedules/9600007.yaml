name: reboots-9600007
seed: 9600007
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
  - {at: 6.552s, do: clock, node: all, by: 24h0m0s, for: 32s}
  - {at: 55.37s, do: clock, node: [0, 1, 2], by: 40s, for: 31s}
  - {at: 27.421s, do: kill, node: [0, 1, 2], for: 3s}
  - {at: 38.551s, do: kill, node: [0, 1, 2], for: 2s}
  - {at: 54.483s, do: kill, node: [3, 4], for: 2s}
  - {at: 7.32s, do: meter, by: 8s, for: 37s}
  - {at: 1m12.598s, do: meter, for: 14s}
  - {at: 32.372s, do: cut_region, region: north, for: 27s}
  - {at: 8.5s, do: reboot_devices, share: 0.5, for: 2s}
  - {at: 11.257s, do: reboot_devices, share: 0.5, for: 4s}
  - {at: 25.022s, do: reboot_devices, share: 0.5, for: 6s}
  - {at: 55.86s, do: reboot_devices, share: 0.5, for: 3s}
  - {at: 1m6.351s, do: reboot_devices, share: 0.5, for: 8s}
  - {at: 1m18.033s, do: reboot_devices, share: 0.5, for: 7s}
  - {at: 43.747s, do: reboot_meter, for: 1.624s}
  - {at: 1m12.232s, do: reboot_meter, for: 1.664s}
