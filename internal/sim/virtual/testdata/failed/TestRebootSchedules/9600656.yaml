name: reboots-9600656
seed: 9600656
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
  points: [[0s, 50.0], [10s, 50.0], [10.5s, 49.6], [16s, 49.6], [16.5s, 50.0], [30s, 50.0], [30.5s, 49.75], [32s, 49.75], [32.5s, 50.0], [50s, 50.0], [50.5s, 49.75], [56s, 49.75], [56.5s, 50.0], [1m10s, 50.0], [1m10.5s, 49.75], [1m12s, 49.75], [1m12.5s, 50.0]]
faults:
  - {at: 16.89s, do: clock, node: [0, 1, 2], by: 3s, for: 15s}
  - {at: 48.176s, do: clock, node: [3, 4], by: -8s, for: 2s}
  - {at: 1m0.025s, do: clock, node: [0, 1, 2], by: 3s, for: 26s}
  - {at: 46.74s, do: kill, node: all, for: 3s}
  - {at: 1m20.697s, do: kill, node: all, for: 1s}
  - {at: 10.061s, do: meter, for: 16s}
  - {at: 46.048s, do: meter, by: 40s, for: 28s}
  - {at: 1m16.511s, do: meter, for: 10s}
  - {at: 24.828s, do: cut_region, region: north, for: 26s}
  - {at: 1.747s, do: reboot_devices, share: 0.5, for: 3s}
  - {at: 29.422s, do: reboot_devices, share: 0.5, for: 7s}
  - {at: 46.845s, do: reboot_devices, share: 0.5, for: 3s}
  - {at: 1m11.694s, do: reboot_devices, share: 0.5, for: 3s}
  - {at: 21.135s, do: reboot_meter, for: 20.899s}
  - {at: 48.312s, do: reboot_meter, for: 1.123s}
  - {at: 50.113s, do: reboot_meter, for: 28.814s}
