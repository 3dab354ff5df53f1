name: clocks-61
seed: 61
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
  points: [[0s, 50.0], [10s, 50.0], [10.5s, 49.6], [16s, 49.6], [16.5s, 50.0], [30s, 50.0], [30.5s, 49.75], [36s, 49.75], [36.5s, 50.0], [50s, 50.0], [50.5s, 49.75], [56s, 49.75], [56.5s, 50.0], [1m10s, 50.0], [1m10.5s, 49.75], [1m12s, 49.75], [1m12.5s, 50.0]]
faults:
  - {at: 12.744s, do: clock, node: all, by: -24h0m0s, for: 2s}
  - {at: 32.243s, do: clock, node: all, by: -24h0m0s, for: 25s}
  - {at: 1m4.853s, do: clock, node: [0, 1, 2], by: 40s, for: 18s}
  - {at: 30.728s, do: kill, node: all, for: 2s}
  - {at: 35.295s, do: kill, node: [3, 4], for: 2s}
  - {at: 39.448s, do: kill, node: all, for: 2s}
  - {at: 1m20.838s, do: kill, node: all, for: 1s}
  - {at: 20.332s, do: meter, by: -20s, for: 36s}
  - {at: 1m10.2s, do: meter, for: 16s}
  - {at: 48.154s, do: cut_region, region: north, for: 11s}
  - {at: 15.582s, do: reboot_devices, share: 0.5, for: 7s}
  - {at: 31.86s, do: reboot_devices, share: 0.5, for: 5s}
  - {at: 54.003s, do: reboot_devices, share: 0.5, for: 5s}
  - {at: 1m1.734s, do: reboot_devices, share: 0.5, for: 4s}
  - {at: 1m14.359s, do: reboot_devices, share: 0.5, for: 5s}
