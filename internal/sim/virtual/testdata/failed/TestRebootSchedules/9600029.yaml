name: reboots-9600029
seed: 9600029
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
  points: [[0s, 50.0], [10s, 50.0], [10.5s, 49.6], [16s, 49.6], [16.5s, 50.0], [30s, 50.0], [30.5s, 49.6], [32s, 49.6], [32.5s, 50.0], [50s, 50.0], [50.5s, 49.6], [56s, 49.6], [56.5s, 50.0], [1m10s, 50.0], [1m10.5s, 49.75], [1m16s, 49.75], [1m16.5s, 50.0]]
faults:
  - {at: 11.688s, do: clock, node: all, by: 3s, for: 6s}
  - {at: 25.295s, do: clock, node: all, by: -40s, for: 14s}
  - {at: 1m1s, do: clock, node: all, by: 24h0m0s, for: 25s}
  - {at: 32.322s, do: kill, node: [3, 4], for: 1s}
  - {at: 35.648s, do: kill, node: [0, 1, 2], for: 2s}
  - {at: 1m20.356s, do: kill, node: [0, 1, 2], for: 3s}
  - {at: 58.009s, do: meter, by: -20s, for: 25s}
  - {at: 4.728s, do: cut_region, region: north, for: 56s}
  - {at: 1m10.089s, do: cut_region, region: north, for: 16s}
  - {at: 4.761s, do: reboot_devices, share: 0.5, for: 4s}
  - {at: 29.23s, do: reboot_devices, share: 0.5, for: 2s}
  - {at: 53.396s, do: reboot_devices, share: 0.5, for: 6s}
  - {at: 1m13.582s, do: reboot_devices, share: 0.5, for: 6s}
  - {at: 10.102s, do: reboot_meter, for: 25.163s}
  - {at: 52.904s, do: reboot_meter, for: 15.878s}
