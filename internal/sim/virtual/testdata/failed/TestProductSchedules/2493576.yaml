name: whole-chaos-2493576
seed: 2493576
duration: 3m7s
cluster: {nodes: 5, zones: 3, zone_rtt: 2ms}
contract: {product: static, lease: 12s, sustain: 15m0s, cover_percent: 25}
regions:
  - {name: north, devices: 200, mw: 0.063, product: nordic-fcr-d-up-static}
  - {name: south, devices: 120, mw: 0.0315, product: static}
fleet:
  mix: {battery: 0.4, water_heater: 0.35, ev_charger: 0.25}
  drift: 0.15
  noise_hz: 0.005
  chatty: {share: 0.01, factor: 20}
  clock: {skew: 1m0s, drift_ppm: 100.0}
  hostile: {share: 0.02}
  stuck: {share: 0.005}
  unsteady: {share: 0.3}
network: {rtt: 40ms, rtt_p99: 300ms, loss: 0.01, duplicate: 0.005, sticky: 0.8, burst: 2s, rebind: 30s}
frequency:
  points: [[0s, 50.0], [3.12s, 50.0], [4.85s, 49.45], [8.26s, 49.45], [8.66s, 50.0], [14.8s, 50.0], [16.43s, 49.7], [19.88s, 49.7], [20.28s, 50.0]]
faults:
  - {at: 1.11s, do: clock, node: 2, by: 25h0m0s, for: 7.09s}
  - {at: 10.31s, do: reboot_devices, share: 0.02, for: 320ms}
  - {at: 10.45s, do: cut_region, region: north, lose: replies, for: 390ms}
  - {at: 11.54s, do: cut_region, region: south, for: 2.11s}
  - {at: 20.97s, do: isolate, node: ["leader:north", 2, 4], one_way: true, for: 200ms}
  - {at: 21.75s, do: isolate, node: [3, 1], one_way: true, for: 170ms}
amendments:
  - at: 8.26s
    mw:
      north: 0.0
      south: 0.0
    products:
      north: static
      south: static
  - at: 39.76s
    mw:
      north: 0.035
      south: 0.0315
    products:
      north: nordic-fcr-d-up
      south: nordic-fcr-d-up-static
