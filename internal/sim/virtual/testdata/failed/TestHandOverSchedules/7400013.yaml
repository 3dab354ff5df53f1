name: hand-over-7400013
seed: 7400013
duration: 3m10s
cluster: {nodes: 5}
contract: {product: static, lease: 12s, sustain: 15m0s, cover_percent: 100}
regions:
  - {name: north, devices: 100, mw: 0.06}
  - {name: south, devices: 70, mw: 0.04}
  - {name: east, devices: 70, mw: 0.03}
fleet:
  mix: {battery: 0.4, water_heater: 0.35, ev_charger: 0.25}
  drift: 0.15
  noise_hz: 0.005
  chatty: {share: 0.0, factor: 1}
  clock: {skew: 0s, drift_ppm: 0.0}
network: {rtt: 0s, rtt_p99: 0s, loss: 0.0, duplicate: 0.0}
frequency:
  points: [[0s, 50.0], [59s, 50.0], [59.5s, 49.81], [1m29s, 49.81], [1m29.5s, 50.0], [1m37s, 50.0], [1m37.5s, 49.79], [2m9s, 49.79], [2m9.5s, 50.0]]
faults:
  - {at: 25.297s, do: cut_region, region: north, lose: replies, for: 5s}
  - {at: 39.896s, do: cut_region, region: north, lose: replies, share: 0.3, for: 19s}
  - {at: 1m3.27s, do: cut_region, region: north, for: 47s}
  - {at: 29.384s, do: cut_region, region: south, lose: replies, for: 34s}
  - {at: 13.358s, do: reboot_devices, region: south, share: 0.2, for: 14s}
  - {at: 1m25.618s, do: reboot_devices, region: north, share: 0.5, for: 16s}
  - {at: 54.678s, do: pause, node: [3, 4], for: 21s}
  - {at: 1m55.396s, do: pause, node: [0, 1, 2], for: 9s}
amendments:
  - at: 18s
    for: 20s
    mw:
      north: 0.05
      south: 0.025
