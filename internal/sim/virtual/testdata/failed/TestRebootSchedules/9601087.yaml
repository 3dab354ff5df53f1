name: reboots-9601087
seed: 9601087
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
  - {at: 2.337s, do: clock, node: all, by: -24h0m0s, for: 42s}
  - {at: 52.447s, do: clock, node: [0, 1, 2], by: 20s, for: 34s}
  - {at: 31.133s, do: kill, node: all, for: 1s}
  - {at: 54.029s, do: kill, node: all, for: 3s}
  - {at: 30.146s, do: meter, by: 3s, for: 13s}
  - {at: 42.434s, do: cut_region, region: north, for: 34s}
  - {at: 5.64s, do: reboot_devices, share: 0.5, for: 4s}
  - {at: 34.503s, do: reboot_devices, share: 0.5, for: 6s}
  - {at: 56.708s, do: reboot_devices, share: 0.5, for: 8s}
  - {at: 1m12.755s, do: reboot_devices, share: 0.5, for: 6s}
  - {at: 44.317s, do: reboot_meter, for: 9.335s}
  - {at: 1m1.94s, do: reboot_meter, for: 1.499s}
