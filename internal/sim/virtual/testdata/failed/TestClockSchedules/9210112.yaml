name: clocks-9210112
seed: 9210112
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
  stuck: {share: 0.1}
  chatty: {share: 0.0, factor: 1}
  clock: {skew: 0s, drift_ppm: 400.0}
network: {rtt: 0s, rtt_p99: 0s, loss: 0.0, duplicate: 0.0}
frequency:
  points: [[0s, 50.0], [10s, 50.0], [10.5s, 49.75], [16s, 49.75], [16.5s, 50.0], [30s, 50.0], [30.5s, 49.75], [36s, 49.75], [36.5s, 50.0], [50s, 50.0], [50.5s, 49.6], [52s, 49.6], [52.5s, 50.0], [1m10s, 50.0], [1m10.5s, 49.6], [1m16s, 49.6], [1m16.5s, 50.0]]
faults:
  - {at: 636ms, do: clock, node: all, by: -20s, for: 26s}
  - {at: 28.049s, do: clock, node: all, by: 24h0m0s, for: 19s}
  - {at: 1m9.037s, do: clock, node: [3, 4], by: -24h0m0s, for: 1s}
  - {at: 24.809s, do: kill, node: all, for: 1s}
  - {at: 1m7.216s, do: kill, node: [3, 4], for: 2s}
  - {at: 19.215s, do: meter, for: 21s}
  - {at: 3.445s, do: cut_region, region: north, for: 55s}
  - {at: 1m13.781s, do: cut_region, region: north, for: 13s}
  - {at: 9.623s, do: reboot_devices, share: 0.5, for: 2s}
  - {at: 20.455s, do: reboot_devices, share: 0.5, for: 2s}
  - {at: 30.047s, do: reboot_devices, share: 0.5, for: 6s}
  - {at: 37.066s, do: reboot_devices, share: 0.5, for: 3s}
  - {at: 59.404s, do: reboot_devices, share: 0.5, for: 2s}
  - {at: 1m20.446s, do: reboot_devices, share: 0.5, for: 3s}
