name: brief-chaos-8300009
seed: 8300009
duration: 4m4s
cluster: {nodes: 5, zones: 3, zone_rtt: 80ms}
contract: {product: static, lease: 24s, sustain: 15m0s, cover_percent: 100}
regions:
  - {name: north, devices: 200, mw: 0.063, product: droop}
  - {name: south, devices: 120, mw: 0.0315, product: nordic-fcr-d-up-static}
fleet:
  mix: {battery: 0.4, water_heater: 0.35, ev_charger: 0.25}
  drift: 0.15
  noise_hz: 0.005
  chatty: {share: 0.01, factor: 20}
  clock: {skew: 1m0s, drift_ppm: 100.0}
  hostile: {share: 0.02}
  stuck: {share: 0.02}
  unsteady: {share: 1.0}
network: {rtt: 10ms, rtt_p99: 75ms, loss: 0.01, duplicate: 0.005}
frequency:
  points: [[0s, 50.0], [59.2s, 50.0], [1m0.5s, 49.7], [1m4.16s, 49.7], [1m4.56s, 50.0], [1m13.77s, 50.0], [1m15.08s, 49.6], [1m17.12s, 49.6], [1m17.52s, 50.0]]
faults:
  - {at: 38.16s, do: cut_region, region: north, share: 0.3, for: 31.8s}
  - {at: 58.65s, do: meter, hz: 50.0, for: 6.22s}
  - {at: 1m5.44s, do: isolate, node: "zone:0", for: 1.86s}
  - {at: 1m5.51s, do: kill, node: "zone:1", for: 150ms}
  - {at: 1m5.79s, do: clock, node: all, by: 72h0m0s, for: 5.64s}
  - {at: 1m17.16s, do: wipe, node: ["leader:north", 2], for: 470ms}
  - {at: 1m26.1s, do: pause, node: 4, for: 230ms}
  - {at: 1m26.32s, do: pause, node: "zone:1", for: 430ms}
  - {at: 53.86s, do: upgrade, node: 3, for: 1.23s}
  - {at: 56.86s, do: upgrade, node: 1, for: 870ms}
  - {at: 59.86s, do: upgrade, node: 2, for: 600ms}
  - {at: 1m2.86s, do: upgrade, node: 0, for: 680ms}
  - {at: 1m5.86s, do: upgrade, node: 4, for: 1.07s}
  - {at: 57.58s, do: reboot_meter, for: 14.51s}
amendments:
  - at: 20.64s
    mw:
      north: 0.063
      south: 0.0175
    products:
      north: droop
      south: nordic-fcr-d-up
  - at: 56.61s
    mw:
      north: 0.063
      south: 0.0315
    products:
      north: nordic-ffr
      south: nordic-ffr
