name: forgetful-4200043
seed: 4200043
duration: 2m13s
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
  points: [[0s, 50.0], [13.2s, 50.0], [14.2s, 49.6], [15.2s, 49.6], [15.6s, 50.0], [25.87s, 50.0], [26.87s, 49.6], [27.87s, 49.6], [28.27s, 50.0], [40.62s, 50.0], [41.62s, 49.72], [42.62s, 49.72], [43.02s, 50.0]]
faults:
  - {at: 2s, do: cut_region, region: south, for: 47.02s}
  - {at: 42.13s, do: reboot_devices, share: 0.5, for: 1s}
  - {at: 34.35s, do: reboot_devices, share: 0.5, for: 200ms}
  - {at: 25.71s, do: reboot_devices, share: 0.5, for: 12s}
  - {at: 14.37s, do: reboot_devices, share: 0.5, for: 12s}
  - {at: 5.42s, do: reboot_devices, share: 0.5, for: 200ms}
  - {at: 25.3s, do: clock, node: all, by: -30s, for: 2.77s}
  - {at: 19.53s, do: clock, node: all, by: -24h0m0s, for: 25.28s}
