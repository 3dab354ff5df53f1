name: clocks-9200741
seed: 9200741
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
  points: [[0s, 50.0], [10s, 50.0], [10.5s, 49.75], [16s, 49.75], [16.5s, 50.0], [30s, 50.0], [30.5s, 49.6], [36s, 49.6], [36.5s, 50.0], [50s, 50.0], [50.5s, 49.6], [52s, 49.6], [52.5s, 50.0], [1m10s, 50.0], [1m10.5s, 49.6], [1m16s, 49.6], [1m16.5s, 50.0]]
faults:
  - {at: 15.035s, do: clock, node: [3, 4], by: -40s, for: 1s}
  - {at: 21.037s, do: clock, node: [0, 1, 2], by: 8s, for: 43s}
  - {at: 1m9.89s, do: clock, node: all, by: -8s, for: 17s}
  - {at: 11.647s, do: kill, node: all, for: 1s}
  - {at: 42.15s, do: kill, node: all, for: 3s}
  - {at: 1m10.342s, do: kill, node: all, for: 2s}
  - {at: 7.604s, do: meter, for: 20s}
  - {at: 52.428s, do: meter, by: -3s, for: 12s}
  - {at: 44.327s, do: cut_region, region: north, for: 27s}
  - {at: 1m21.356s, do: cut_region, region: north, for: 5s}
  - {at: 2.044s, do: reboot_devices, share: 0.5, for: 8s}
  - {at: 16.084s, do: reboot_devices, share: 0.5, for: 5s}
  - {at: 44.023s, do: reboot_devices, share: 0.5, for: 1s}
  - {at: 56.714s, do: reboot_devices, share: 0.5, for: 7s}
  - {at: 1m5.319s, do: reboot_devices, share: 0.5, for: 4s}
  - {at: 1m15.109s, do: reboot_devices, share: 0.5, for: 4s}
