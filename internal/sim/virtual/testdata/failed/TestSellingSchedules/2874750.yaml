name: brief-chaos-2874750
seed: 2874750
duration: 4m54s
cluster: {nodes: 5}
contract: {product: static, lease: 24s, sustain: 15m0s, cover_percent: 25}
regions:
  - {name: north, devices: 200, mw: 0.063, product: nordic-fcr-d-up-static}
  - {name: south, devices: 120, mw: 0.0315, product: nordic-ffr}
fleet:
  mix: {battery: 0.4, water_heater: 0.35, ev_charger: 0.25}
  drift: 0.15
  noise_hz: 0.005
  chatty: {share: 0.01, factor: 20}
  clock: {skew: 1m0s, drift_ppm: 100.0}
network: {rtt: 120ms, rtt_p99: 900ms, loss: 0.08, duplicate: 0.005}
frequency:
  points: [[0s, 50.0], [59.44s, 50.0], [1m0.01s, 49.45], [1m2.52s, 49.45], [1m2.92s, 50.0], [1m10.79s, 50.0], [1m12.22s, 49.7], [1m16.72s, 49.7], [1m17.12s, 49.875], [2m3.99s, 49.875], [2m4.99s, 49.6], [2m8.46s, 49.6], [2m8.86s, 50.0]]
faults:
  - {at: 35.11s, do: cut_region, region: north, lose: requests, for: 30.5s}
  - {at: 53.67s, do: clock, node: ["leader:south", 2], by: -40s, for: 24.03s}
  - {at: 1m3.99s, do: kill, node: ["leader:north", 1], for: 3.47s}
  - {at: 1m4.09s, do: meter, hz: 49.0, for: 720ms}
  - {at: 1m4.78s, do: wipe, node: 1, for: 150ms}
  - {at: 1m16.74s, do: kill, node: "leader:north", for: 470ms}
  - {at: 1m17.83s, do: reboot_devices, region: south, share: 0.02, for: 2.03s}
  - {at: 1m17.94s, do: wipe, node: 1, for: 1.85s}
  - {at: 1m18.37s, do: wipe, node: "leader:south", for: 2s}
  - {at: 1m18.65s, do: starve, node: [3, "leader:south"], share: 0.9, for: 400ms}
amendments:
  - at: 1.69s
    for: 31.37s
    stand_down: [south]
  - at: 58.93s
    mw:
      north: 0.063
      south: 0.0315
    products:
      north: droop
      south: droop
