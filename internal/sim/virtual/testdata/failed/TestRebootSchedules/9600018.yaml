name: reboots-9600018
seed: 9600018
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
  points: [[0s, 50.0], [10s, 50.0], [10.5s, 49.6], [16s, 49.6], [16.5s, 50.0], [30s, 50.0], [30.5s, 49.6], [36s, 49.6], [36.5s, 50.0], [50s, 50.0], [50.5s, 49.6], [56s, 49.6], [56.5s, 50.0], [1m10s, 50.0], [1m10.5s, 49.6], [1m12s, 49.6], [1m12.5s, 50.0]]
faults:
  - {at: 11.3s, do: clock, node: all, by: -3s, for: 46s}
  - {at: 1m9.64s, do: clock, node: all, by: 24h0m0s, for: 10s}
  - {at: 1.581s, do: kill, node: [0, 1, 2], for: 1s}
  - {at: 13.109s, do: kill, node: all, for: 2s}
  - {at: 53.292s, do: kill, node: all, for: 2s}
  - {at: 1m7.815s, do: kill, node: [0, 1, 2], for: 1s}
  - {at: 1m21.074s, do: meter, for: 5s}
  - {at: 38.88s, do: cut_region, region: north, for: 8s}
  - {at: 1m0.275s, do: cut_region, region: north, for: 11s}
  - {at: 5.409s, do: reboot_devices, share: 0.5, for: 6s}
  - {at: 30.808s, do: reboot_devices, share: 0.5, for: 6s}
  - {at: 51.716s, do: reboot_devices, share: 0.5, for: 2s}
  - {at: 1m13.198s, do: reboot_devices, share: 0.5, for: 7s}
  - {at: 1m24.554s, do: reboot_devices, share: 0.5, for: 2s}
  - {at: 17.092s, do: reboot_meter, for: 1.375s}
  - {at: 39.822s, do: reboot_meter, for: 1.071s}
  - {at: 46.614s, do: reboot_meter, for: 19.609s}
