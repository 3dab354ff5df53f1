name: whole-chaos-8594034668
seed: 8594034668
duration: 2m4s
cluster: {nodes: 5}
contract: {product: droop, lease: 24s, sustain: 15m0s, cover_percent: 25}
regions:
  - {name: north, devices: 200, mw: 0.14}
  - {name: south, devices: 120, mw: 0.07}
fleet:
  mix: {battery: 0.4, water_heater: 0.35, ev_charger: 0.25}
  drift: 0.15
  noise_hz: 0.005
  chatty: {share: 0.01, factor: 20}
  clock: {skew: 1m0s, drift_ppm: 100.0}
  hostile: {share: 0.02}
  stuck: {share: 0.02}
network: {rtt: 120ms, rtt_p99: 900ms, loss: 0.01, duplicate: 0.005}
frequency:
  points: [[0s, 50.0], [5.13s, 50.0], [6.97s, 49.45], [34.87s, 49.45], [35.27s, 50.0]]
faults:
  - {at: 35.1s, do: wipe, node: 3, for: 380ms}
  - {at: 36.03s, do: wipe, node: "leader:south", for: 130ms}
  - {at: 36.46s, do: isolate, node: "leader:north", for: 2.63s}
  - {at: 36.9s, do: isolate, node: [4, 2], one_way: true, for: 140ms}
  - {at: 36.81s, do: reboot_meter, for: 1.36s}
amendments:
  - at: 27.07s
    for: 36.02s
    product: static
    mw:
      north: 0.084
      south: 0.042
