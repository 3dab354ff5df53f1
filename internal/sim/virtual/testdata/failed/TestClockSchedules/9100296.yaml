name: clocks-9100296
seed: 9100296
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
  points: [[0s, 50.0], [10s, 50.0], [10.5s, 49.75], [12s, 49.75], [12.5s, 50.0], [30s, 50.0], [30.5s, 49.75], [36s, 49.75], [36.5s, 50.0], [50s, 50.0], [50.5s, 49.6], [52s, 49.6], [52.5s, 50.0], [1m10s, 50.0], [1m10.5s, 49.6], [1m16s, 49.6], [1m16.5s, 50.0]]
faults:
  - {at: 19.744s, do: clock, node: [3, 4], by: 24h0m0s, for: 2s}
  - {at: 29.083s, do: clock, node: [3, 4], by: 3s, for: 12s}
  - {at: 58.529s, do: clock, node: [0, 1, 2], by: -20s, for: 28s}
  - {at: 20.236s, do: kill, node: all, for: 3s}
  - {at: 1m4.608s, do: kill, node: all, for: 2s}
  - {at: 1m12.332s, do: kill, node: all, for: 3s}
  - {at: 34.86s, do: meter, by: 3s, for: 21s}
  - {at: 57.22s, do: meter, by: -20s, for: 29s}
  - {at: 31.602s, do: cut_region, region: north, for: 3s}
  - {at: 1m14.634s, do: cut_region, region: north, for: 12s}
  - {at: 24.466s, do: reboot_devices, share: 0.5, for: 7s}
  - {at: 41.689s, do: reboot_devices, share: 0.5, for: 3s}
  - {at: 46.27s, do: reboot_devices, share: 0.5, for: 8s}
  - {at: 1m1.754s, do: reboot_devices, share: 0.5, for: 2s}
  - {at: 1m8.775s, do: reboot_devices, share: 0.5, for: 6s}
