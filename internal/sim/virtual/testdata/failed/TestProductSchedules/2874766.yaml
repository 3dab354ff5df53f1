name: brief-chaos-2874766
seed: 2874766
duration: 2m53s
cluster: {nodes: 5}
contract: {product: static, lease: 12s, sustain: 15m0s, cover_percent: 25}
regions:
  - {name: north, devices: 200, mw: 0.035, product: nordic-fcr-d-up}
  - {name: south, devices: 120, mw: 0.0175, product: nordic-fcr-d-up}
fleet:
  mix: {battery: 0.4, water_heater: 0.35, ev_charger: 0.25}
  drift: 0.15
  noise_hz: 0.005
  chatty: {share: 0.01, factor: 20}
  clock: {skew: 1m0s, drift_ppm: 100.0}
  stuck: {share: 0.02}
network: {rtt: 120ms, rtt_p99: 900ms, loss: 0.08, duplicate: 0.005}
frequency:
  points: [[0s, 50.0], [3.31s, 50.0], [4.04s, 49.6], [6.53s, 49.6], [6.93s, 50.0]]
faults:
  - {at: 2.93s, do: rollback_devices, age: 2.96s, region: south, share: 0.2, for: 1.05s}
  - {at: 7.76s, do: isolate, node: 2, one_way: true, for: 950ms}
  - {at: 2.38s, do: reboot_meter, for: 19.5s}
amendments:
  - at: 3.43s
    mw:
      north: 0.063
      south: 0.0315
    products:
      north: nordic-ffr
      south: static
  - at: 34.88s
    mw:
      north: 0.035
      south: 0.0315
    products:
      north: nordic-fcr-d-up
      south: static
