name: brief-chaos-7
seed: 7
duration: 5m18s
cluster: {nodes: 5, zones: 3, zone_rtt: 2ms}
contract: {product: static, lease: 2m0s, sustain: 15m0s, cover_percent: 25}
regions:
  - {name: north, devices: 200, mw: 0.063, product: droop}
  - {name: south, devices: 120, mw: 0.0315, product: static}
fleet:
  mix: {battery: 0.4, water_heater: 0.35, ev_charger: 0.25}
  drift: 0.15
  noise_hz: 0.005
  chatty: {share: 0.01, factor: 20}
  clock: {skew: 1m0s, drift_ppm: 100.0}
  unsteady: {share: 0.3}
network: {rtt: 40ms, rtt_p99: 300ms, loss: 0.01, duplicate: 0.05, sticky: 0.8, burst: 2s, rebind: 10m0s}
frequency:
  points: [[0s, 50.0], [5.6s, 50.0], [7.33s, 49.45], [12.27s, 49.45], [12.67s, 50.0]]
faults:
  - {at: 13.89s, do: reboot_meter, for: 1.31s}
amendments:
  - at: 14.33s
    mw:
      north: 0.063
      south: 0.0315
    products:
      north: nordic-ffr
      south: static
  - at: 2m17.5s
    mw:
      north: 0.035
      south: 0.0315
    products:
      north: nordic-fcr-d-up
      south: nordic-fcr-d-up-static
