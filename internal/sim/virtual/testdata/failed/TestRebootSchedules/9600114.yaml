name: reboots-9600114
seed: 9600114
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
  points: [[0s, 50.0], [10s, 50.0], [10.5s, 49.6], [12s, 49.6], [12.5s, 50.0], [30s, 50.0], [30.5s, 49.6], [36s, 49.6], [36.5s, 50.0], [50s, 50.0], [50.5s, 49.6], [56s, 49.6], [56.5s, 50.0], [1m10s, 50.0], [1m10.5s, 49.6], [1m12s, 49.6], [1m12.5s, 50.0]]
faults:
  - {at: 10.01s, do: clock, node: all, by: 40s, for: 12s}
  - {at: 33.261s, do: clock, node: all, by: -3s, for: 28s}
  - {at: 1m9.876s, do: clock, node: all, by: 3s, for: 17s}
  - {at: 28.386s, do: kill, node: [3, 4], for: 2s}
  - {at: 36.612s, do: kill, node: all, for: 3s}
  - {at: 40.254s, do: kill, node: [0, 1, 2], for: 2s}
  - {at: 48.49s, do: kill, node: all, for: 1s}
  - {at: 1m24.094s, do: kill, node: [3, 4], for: 1s}
  - {at: 12.29s, do: cut_region, region: north, for: 55s}
  - {at: 1m24.444s, do: cut_region, region: north, for: 2s}
  - {at: 11.701s, do: reboot_devices, share: 0.5, for: 6s}
  - {at: 25.689s, do: reboot_devices, share: 0.5, for: 6s}
  - {at: 47.399s, do: reboot_devices, share: 0.5, for: 1s}
  - {at: 55.096s, do: reboot_devices, share: 0.5, for: 2s}
  - {at: 1m11.197s, do: reboot_devices, share: 0.5, for: 8s}
  - {at: 41.047s, do: reboot_meter, for: 23.473s}
