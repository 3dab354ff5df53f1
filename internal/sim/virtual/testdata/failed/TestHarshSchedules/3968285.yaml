name: brief-chaos-4298935581
seed: 4298935581
duration: 1m8s
cluster: {nodes: 5, zones: 3, zone_rtt: 80ms}
contract: {product: static, lease: 12s, sustain: 15m0s, cover_percent: 25}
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
network: {rtt: 120ms, rtt_p99: 900ms, loss: 0.01, duplicate: 0.05}
frequency:
  points: [[0s, 50.0], [4.3s, 50.0], [5.27s, 49.6], [9.8s, 49.6], [10.2s, 50.0]]
faults:
  - {at: 1.55s, do: clock, node: [4, 2], by: 72h0m0s, for: 11.78s}
  - {at: 3.82s, do: cut_region, region: north, share: 0.8, for: 3.78s}
  - {at: 10.92s, do: kill, node: "zone:0", for: 1.13s}
  - {at: 11.98s, do: kill, node: ["leader:north", "leader:south"], for: 630ms}
  - {at: 0s, do: upgrade, node: 1, for: 860ms}
  - {at: 2.92s, do: upgrade, node: 4, for: 580ms}
  - {at: 5.84s, do: upgrade, node: 3, for: 350ms}
  - {at: 8.76s, do: upgrade, node: 2, for: 760ms}
  - {at: 11.68s, do: upgrade, node: 0, for: 950ms}
