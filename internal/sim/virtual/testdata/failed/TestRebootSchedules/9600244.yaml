name: reboots-9600244
seed: 9600244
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
  points: [[0s, 50.0], [10s, 50.0], [10.5s, 49.6], [16s, 49.6], [16.5s, 50.0], [30s, 50.0], [30.5s, 49.75], [36s, 49.75], [36.5s, 50.0], [50s, 50.0], [50.5s, 49.75], [52s, 49.75], [52.5s, 50.0], [1m10s, 50.0], [1m10.5s, 49.6], [1m16s, 49.6], [1m16.5s, 50.0]]
faults:
  - {at: 21.28s, do: clock, node: all, by: -24h0m0s, for: 29s}
  - {at: 1m3.585s, do: clock, node: [0, 1, 2], by: -20s, for: 14s}
  - {at: 30.183s, do: kill, node: all, for: 1s}
  - {at: 43.676s, do: kill, node: [3, 4], for: 1s}
  - {at: 45.337s, do: kill, node: all, for: 1s}
  - {at: 1m22.874s, do: kill, node: [0, 1, 2], for: 2s}
  - {at: 10.798s, do: meter, by: 3s, for: 37s}
  - {at: 1m23.716s, do: meter, by: -8s, for: 3s}
  - {at: 28.722s, do: cut_region, region: north, for: 58s}
  - {at: 2.217s, do: reboot_devices, share: 0.5, for: 5s}
  - {at: 11.614s, do: reboot_devices, share: 0.5, for: 1s}
  - {at: 29.17s, do: reboot_devices, share: 0.5, for: 7s}
  - {at: 38.196s, do: reboot_devices, share: 0.5, for: 3s}
  - {at: 58.609s, do: reboot_devices, share: 0.5, for: 2s}
  - {at: 1m3.452s, do: reboot_devices, share: 0.5, for: 5s}
  - {at: 9.777s, do: reboot_meter, for: 912ms}
  - {at: 1m7.577s, do: reboot_meter, for: 17.799s}
