name: forgetful-113
seed: 113
duration: 2m34s
cluster: {nodes: 5}
contract: {product: droop, lease: 12s, sustain: 15m0s, cover_percent: 25}
regions:
  - {name: north, devices: 80, mw: 0.05}
  - {name: south, devices: 160, mw: 0.09}
fleet:
  mix: {battery: 0.4, water_heater: 0.35, ev_charger: 0.25}
  drift: 0.15
  noise_hz: 0.005
  chatty: {share: 0.0, factor: 1}
  clock: {skew: 0s, drift_ppm: 0.0}
  stuck: {share: 0.05}
network: {rtt: 120ms, rtt_p99: 900ms, loss: 0.01, duplicate: 0.0}
frequency:
  points: [[0s, 50.0], [15.7s, 50.0], [16.7s, 49.6], [17.7s, 49.6], [18.1s, 50.0], [30.73s, 50.0], [31.73s, 49.5], [37.73s, 49.5], [38.13s, 50.0], [48.94s, 50.0], [49.94s, 49.6], [50.94s, 49.6], [51.34s, 50.0], [1m1.88s, 50.0], [1m2.88s, 49.5], [1m3.88s, 49.5], [1m4.28s, 50.0]]
faults:
  - {at: 2s, do: cut_region, region: south, for: 42.57s}
  - {at: 36.25s, do: reboot_devices, share: 0.5, for: 1s}
  - {at: 1m7.2s, do: reboot_devices, share: 0.5, for: 12s}
  - {at: 1m10.22s, do: reboot_devices, share: 0.5, for: 12s}
  - {at: 14.71s, do: reboot_devices, share: 0.5, for: 12s}
  - {at: 56.03s, do: reboot_devices, share: 0.5, for: 200ms}
  - {at: 1m5.69s, do: reboot_devices, share: 0.5, for: 12s}
  - {at: 35.73s, do: clock, node: all, by: -24h0m0s, for: 9.24s}
  - {at: 20.26s, do: clock, node: all, by: -12s, for: 26.74s}
