name: clocks-9200612
seed: 9200612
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
  points: [[0s, 50.0], [10s, 50.0], [10.5s, 49.75], [16s, 49.75], [16.5s, 50.0], [30s, 50.0], [30.5s, 49.6], [32s, 49.6], [32.5s, 50.0], [50s, 50.0], [50.5s, 49.75], [56s, 49.75], [56.5s, 50.0], [1m10s, 50.0], [1m10.5s, 49.6], [1m12s, 49.6], [1m12.5s, 50.0]]
faults:
  - {at: 9.079s, do: clock, node: all, by: -24h0m0s, for: 42s}
  - {at: 53.065s, do: clock, node: [0, 1, 2], by: 3s, for: 26s}
  - {at: 1m24.862s, do: clock, node: [0, 1, 2], by: -20s, for: 2s}
  - {at: 4.551s, do: kill, node: [0, 1, 2], for: 1s}
  - {at: 27.69s, do: kill, node: [3, 4], for: 2s}
  - {at: 31.359s, do: kill, node: all, for: 2s}
  - {at: 46.419s, do: kill, node: [0, 1, 2], for: 3s}
  - {at: 1m1.774s, do: kill, node: [3, 4], for: 2s}
  - {at: 1m5.737s, do: kill, node: all, for: 1s}
  - {at: 1m13.836s, do: kill, node: [0, 1, 2], for: 2s}
  - {at: 17.359s, do: meter, by: -24h0m0s, for: 37s}
  - {at: 32.366s, do: cut_region, region: north, for: 33s}
  - {at: 12.127s, do: reboot_devices, share: 0.5, for: 3s}
  - {at: 29.064s, do: reboot_devices, share: 0.5, for: 7s}
  - {at: 51.424s, do: reboot_devices, share: 0.5, for: 2s}
  - {at: 1m7.228s, do: reboot_devices, share: 0.5, for: 3s}
