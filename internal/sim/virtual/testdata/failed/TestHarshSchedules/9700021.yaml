name: brief-chaos-4304667317
seed: 4304667317
duration: 1m12s
cluster: {nodes: 5}
contract: {product: static, lease: 2m0s, sustain: 15m0s, cover_percent: 25}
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
network: {rtt: 120ms, rtt_p99: 900ms, loss: 0.01, duplicate: 0.05, sticky: 0.8, burst: 2s, rebind: 10m0s}
frequency:
  points: [[0s, 50.0], [5.79s, 50.0], [6.81s, 49.7], [10.19s, 49.7], [10.59s, 50.0]]
faults:
  - {at: 3.38s, do: meter, by: 72h0m0s, for: 18.92s}
  - {at: 3.41s, do: clock, node: all, by: 40s, for: 17.19s}
  - {at: 11.37s, do: isolate, node: ["leader:north", "leader:south"], one_way: true, for: 680ms}
  - {at: 370ms, do: upgrade, node: 0, for: 1.07s}
  - {at: 3.37s, do: upgrade, node: 2, for: 30ms}
  - {at: 6.37s, do: upgrade, node: 1, for: 1.3s}
  - {at: 9.37s, do: upgrade, node: 3, for: 1.28s}
  - {at: 12.37s, do: upgrade, node: 4, for: 1s}
amendments:
  - at: 10.62s
    product: droop
    mw:
      north: 0.161
      south: 0.056
