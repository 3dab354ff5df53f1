name: clocks-9200590
seed: 9200590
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
  points: [[0s, 50.0], [10s, 50.0], [10.5s, 49.6], [12s, 49.6], [12.5s, 50.0], [30s, 50.0], [30.5s, 49.6], [32s, 49.6], [32.5s, 50.0], [50s, 50.0], [50.5s, 49.75], [56s, 49.75], [56.5s, 50.0], [1m10s, 50.0], [1m10.5s, 49.6], [1m16s, 49.6], [1m16.5s, 50.0]]
faults:
  - {at: 18.451s, do: clock, node: all, by: 20s, for: 40s}
  - {at: 1m5.051s, do: clock, node: [3, 4], by: -24h0m0s, for: 21s}
  - {at: 679ms, do: kill, node: all, for: 2s}
  - {at: 50.428s, do: kill, node: all, for: 1s}
  - {at: 1m11.5s, do: kill, node: [3, 4], for: 2s}
  - {at: 21.247s, do: meter, for: 8s}
  - {at: 51.495s, do: cut_region, region: north, for: 21s}
  - {at: 15.397s, do: reboot_devices, share: 0.5, for: 1s}
  - {at: 26.407s, do: reboot_devices, share: 0.5, for: 3s}
  - {at: 31.603s, do: reboot_devices, share: 0.5, for: 4s}
  - {at: 49.503s, do: reboot_devices, share: 0.5, for: 3s}
  - {at: 1m16.805s, do: reboot_devices, share: 0.5, for: 7s}
