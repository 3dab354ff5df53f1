name: brief-chaos-4302367301
seed: 4302367301
duration: 2m25s
cluster: {nodes: 5}
contract: {product: static, lease: 12s, sustain: 15m0s, cover_percent: 100}
regions:
  - {name: north, devices: 200, mw: 0.14}
  - {name: south, devices: 120, mw: 0.07}
fleet:
  mix: {battery: 0.4, water_heater: 0.35, ev_charger: 0.25}
  drift: 0.15
  noise_hz: 0.005
  chatty: {share: 0.01, factor: 20}
  clock: {skew: 1m0s, drift_ppm: 100.0}
  unsteady: {share: 1.0}
network: {rtt: 40ms, rtt_p99: 300ms, loss: 0.01, duplicate: 0.005, sticky: 0.8, burst: 2s, rebind: 30s}
frequency:
  points: [[0s, 50.0], [59.39s, 50.0], [1m0.65s, 49.6], [1m3.08s, 49.6], [1m3.48s, 50.0], [1m14.94s, 50.0], [1m15.52s, 49.7], [1m18.05s, 49.7], [1m18.45s, 50.0]]
faults:
  - {at: 47.05s, do: cut_region, region: north, lose: replies, for: 25s}
  - {at: 1m0.94s, do: pause, node: ["leader:south", 0, "leader:north"], for: 7.02s}
  - {at: 1m4.18s, do: pause, node: "leader:south", for: 3.1s}
  - {at: 1m4.27s, do: kill, node: "leader:north", for: 9.31s}
  - {at: 1m5.19s, do: cut_region, region: south, share: 0.8, for: 60ms}
  - {at: 1m11.55s, do: kill, node: ["leader:south", 1, 0], for: 2.83s}
  - {at: 1m19.65s, do: cut_region, region: north, share: 0.8, for: 3.98s}
  - {at: 1m20.04s, do: pause, node: "leader:south", for: 5.89s}
  - {at: 1m21.1s, do: cut_region, region: north, for: 3.74s}
  - {at: 1m26.08s, do: pause, node: ["leader:north", 0], for: 400ms}
  - {at: 51.76s, do: upgrade, node: 3, for: 1.37s}
  - {at: 54.76s, do: upgrade, node: 2, for: 460ms}
  - {at: 57.76s, do: upgrade, node: 0, for: 1.2s}
  - {at: 1m0.76s, do: upgrade, node: 4, for: 990ms}
  - {at: 1m3.76s, do: upgrade, node: 1, for: 1.38s}
amendments:
  - at: 1m4.03s
    for: 20.52s
    product: static
    mw:
      north: 0.14
      south: 0.042
