name: brief-chaos-9
seed: 9
duration: 4m34s
cluster: {nodes: 5}
contract: {product: static, lease: 12s, sustain: 15m0s, cover_percent: 25}
regions:
  - {name: north, devices: 200, mw: 0.063, product: static}
  - {name: south, devices: 120, mw: 0.0315, product: nordic-fcr-d-up-static}
fleet:
  mix: {battery: 0.4, water_heater: 0.35, ev_charger: 0.25}
  drift: 0.15
  noise_hz: 0.005
  chatty: {share: 0.01, factor: 20}
  clock: {skew: 1m0s, drift_ppm: 100.0}
  stuck: {share: 0.005}
  unsteady: {share: 1.0}
network: {rtt: 10ms, rtt_p99: 75ms, loss: 0.01, duplicate: 0.005}
frequency:
  points: [[0s, 50.0], [1m0.7s, 50.0], [1m1.75s, 49.7], [1m46.72s, 49.7], [1m47.12s, 50.0]]
faults:
  - {at: 50.62s, do: cut_region, region: north, for: 28.38s}
  - {at: 1m9.96s, do: isolate, node: ["leader:north", 3], for: 410ms}
  - {at: 1m27.35s, do: reboot_devices, share: 0.2, for: 960ms}
amendments:
  - at: 1m13.53s
    mw:
      north: 0.035
      south: 0.0315
    products:
      north: nordic-fcr-d-up
      south: droop
  - at: 1m39.34s
    mw:
      north: 0.063
      south: 0.0175
    products:
      north: static
      south: nordic-fcr-d-up
