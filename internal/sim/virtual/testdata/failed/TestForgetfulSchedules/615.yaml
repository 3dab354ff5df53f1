name: forgetful-615
seed: 615
duration: 2m5s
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
  points: [[0s, 50.0], [15.87s, 50.0], [16.87s, 49.72], [17.87s, 49.72], [18.27s, 50.0], [30.69s, 50.0], [31.69s, 49.72], [34.69s, 49.72], [35.09s, 50.0]]
faults:
  - {at: 2s, do: cut_region, region: south, for: 25.06s}
  - {at: 33.1s, do: reboot_devices, share: 0.5, for: 200ms}
  - {at: 20.06s, do: reboot_devices, share: 0.5, for: 1s}
  - {at: 29.88s, do: reboot_devices, share: 0.5, for: 12s}
  - {at: 37.27s, do: reboot_devices, share: 0.5, for: 1s}
  - {at: 4.58s, do: reboot_devices, share: 0.5, for: 12s}
  - {at: 18.42s, do: clock, node: all, by: -24h0m0s, for: 18.3s}
