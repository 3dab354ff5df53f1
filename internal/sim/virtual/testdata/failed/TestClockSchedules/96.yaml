name: clocks-96
seed: 96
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
  points: [[0s, 50.0], [10s, 50.0], [10.5s, 49.6], [16s, 49.6], [16.5s, 50.0], [30s, 50.0], [30.5s, 49.6], [32s, 49.6], [32.5s, 50.0], [50s, 50.0], [50.5s, 49.75], [52s, 49.75], [52.5s, 50.0], [1m10s, 50.0], [1m10.5s, 49.6], [1m16s, 49.6], [1m16.5s, 50.0]]
faults:
  - {at: 2.293s, do: clock, node: all, by: 24h0m0s, for: 10s}
  - {at: 32.862s, do: clock, node: all, by: 20s, for: 29s}
  - {at: 1m9.015s, do: clock, node: all, by: -3s, for: 15s}
  - {at: 42.111s, do: kill, node: all, for: 2s}
  - {at: 55.367s, do: kill, node: [0, 1, 2], for: 3s}
  - {at: 1m1.397s, do: kill, node: [3, 4], for: 2s}
  - {at: 39.832s, do: meter, by: -20s, for: 28s}
  - {at: 1m22.437s, do: meter, by: -40s, for: 4s}
  - {at: 39.036s, do: cut_region, region: north, for: 47s}
  - {at: 15.22s, do: reboot_devices, share: 0.5, for: 8s}
  - {at: 42.1s, do: reboot_devices, share: 0.5, for: 4s}
  - {at: 51.302s, do: reboot_devices, share: 0.5, for: 3s}
  - {at: 1m19.794s, do: reboot_devices, share: 0.5, for: 2s}
