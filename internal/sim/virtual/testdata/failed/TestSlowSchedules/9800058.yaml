name: brief-chaos-8599734650
seed: 8599734650
duration: 2m5s
cluster: {nodes: 5}
contract: {product: static, lease: 24s, sustain: 15m0s, cover_percent: 25}
regions:
  - {name: north, devices: 200, mw: 0.14}
  - {name: south, devices: 120, mw: 0.07}
fleet:
  mix: {battery: 0.4, water_heater: 0.35, ev_charger: 0.25}
  drift: 0.15
  noise_hz: 0.005
  chatty: {share: 0.01, factor: 20}
  clock: {skew: 1m0s, drift_ppm: 100.0}
  stuck: {share: 0.005}
network: {rtt: 40ms, rtt_p99: 300ms, loss: 0.03, duplicate: 0.05}
frequency:
  points: [[0s, 50.0], [58.9s, 50.0], [59.64s, 49.45], [1m3.13s, 49.45], [1m3.53s, 50.0]]
faults:
  - {at: 38.33s, do: cut_region, region: south, for: 20.63s}
  - {at: 1m4.86s, do: starve, node: "leader:north", share: 0.5, for: 440ms}
  - {at: 1m5.35s, do: starve, node: "leader:south", share: 0.9, for: 8.29s}
  - {at: 49.79s, do: upgrade, node: 0, for: 200ms}
  - {at: 52.79s, do: upgrade, node: 1, for: 1.14s}
  - {at: 55.79s, do: upgrade, node: 3, for: 410ms}
  - {at: 58.79s, do: upgrade, node: 2, for: 630ms}
  - {at: 1m1.79s, do: upgrade, node: 4, for: 140ms}
amendments:
  - at: 1m3.92s
    product: droop
    mw:
      north: 0.14
      south: 0.0805
