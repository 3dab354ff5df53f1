name: reboots-9600401
seed: 9600401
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
  points: [[0s, 50.0], [10s, 50.0], [10.5s, 49.6], [12s, 49.6], [12.5s, 50.0], [30s, 50.0], [30.5s, 49.6], [32s, 49.6], [32.5s, 50.0], [50s, 50.0], [50.5s, 49.6], [52s, 49.6], [52.5s, 50.0], [1m10s, 50.0], [1m10.5s, 49.6], [1m16s, 49.6], [1m16.5s, 50.0]]
faults:
  - {at: 2.33s, do: clock, node: [3, 4], by: -20s, for: 44s}
  - {at: 50.155s, do: clock, node: [0, 1, 2], by: -24h0m0s, for: 8s}
  - {at: 1m19.006s, do: clock, node: all, by: -8s, for: 7s}
  - {at: 46.512s, do: kill, node: all, for: 1s}
  - {at: 41.838s, do: meter, by: -20s, for: 35s}
  - {at: 17.454s, do: cut_region, region: north, for: 34s}
  - {at: 1m24.761s, do: cut_region, region: north, for: 2s}
  - {at: 23.687s, do: reboot_devices, share: 0.5, for: 5s}
  - {at: 33.768s, do: reboot_devices, share: 0.5, for: 4s}
  - {at: 56.888s, do: reboot_devices, share: 0.5, for: 4s}
  - {at: 27.593s, do: reboot_meter, for: 516ms}
  - {at: 41.252s, do: reboot_meter, for: 13.03s}
