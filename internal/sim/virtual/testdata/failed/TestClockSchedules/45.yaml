name: clocks-45
seed: 45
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
  points: [[0s, 50.0], [10s, 50.0], [10.5s, 49.6], [16s, 49.6], [16.5s, 50.0], [30s, 50.0], [30.5s, 49.6], [36s, 49.6], [36.5s, 50.0], [50s, 50.0], [50.5s, 49.75], [52s, 49.75], [52.5s, 50.0], [1m10s, 50.0], [1m10.5s, 49.75], [1m16s, 49.75], [1m16.5s, 50.0]]
faults:
  - {at: 8.293s, do: clock, node: all, by: 20s, for: 33s}
  - {at: 1m2.683s, do: clock, node: [3, 4], by: -3s, for: 24s}
  - {at: 6.866s, do: kill, node: all, for: 2s}
  - {at: 26.699s, do: kill, node: all, for: 3s}
  - {at: 1m10.57s, do: kill, node: [3, 4], for: 1s}
  - {at: 1m3.092s, do: meter, for: 1s}
  - {at: 19.396s, do: cut_region, region: north, for: 15s}
  - {at: 1m14.892s, do: cut_region, region: north, for: 12s}
  - {at: 9.228s, do: reboot_devices, share: 0.5, for: 2s}
  - {at: 31.193s, do: reboot_devices, share: 0.5, for: 8s}
  - {at: 44.359s, do: reboot_devices, share: 0.5, for: 4s}
  - {at: 1m0.141s, do: reboot_devices, share: 0.5, for: 8s}
  - {at: 1m18.154s, do: reboot_devices, share: 0.5, for: 6s}
