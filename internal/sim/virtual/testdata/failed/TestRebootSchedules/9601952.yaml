name: reboots-9601952
seed: 9601952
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
  points: [[0s, 50.0], [10s, 50.0], [10.5s, 49.6], [16s, 49.6], [16.5s, 50.0], [30s, 50.0], [30.5s, 49.75], [32s, 49.75], [32.5s, 50.0], [50s, 50.0], [50.5s, 49.6], [52s, 49.6], [52.5s, 50.0], [1m10s, 50.0], [1m10.5s, 49.6], [1m12s, 49.6], [1m12.5s, 50.0]]
faults:
  - {at: 3.496s, do: clock, node: all, by: 8s, for: 15s}
  - {at: 30.28s, do: clock, node: [0, 1, 2], by: -3s, for: 8s}
  - {at: 45.565s, do: clock, node: [3, 4], by: 20s, for: 18s}
  - {at: 1m17.159s, do: clock, node: [3, 4], by: -24h0m0s, for: 9s}
  - {at: 10.118s, do: kill, node: all, for: 2s}
  - {at: 42.864s, do: kill, node: all, for: 3s}
  - {at: 1m11.017s, do: kill, node: all, for: 3s}
  - {at: 1m20.286s, do: meter, by: -24h0m0s, for: 6s}
  - {at: 25.489s, do: cut_region, region: north, for: 16s}
  - {at: 1m10.292s, do: cut_region, region: north, for: 16s}
  - {at: 15.868s, do: reboot_devices, share: 0.5, for: 1s}
  - {at: 29.832s, do: reboot_devices, share: 0.5, for: 7s}
  - {at: 48.234s, do: reboot_devices, share: 0.5, for: 5s}
  - {at: 1m12.163s, do: reboot_devices, share: 0.5, for: 1s}
  - {at: 21.855s, do: reboot_meter, for: 248ms}
  - {at: 35.803s, do: reboot_meter, for: 17.359s}
