name: moves-chaos-14
seed: 14
duration: 1m27s
cluster: {nodes: 7}
contract: {product: static, lease: 12s, sustain: 15m0s, cover_percent: 25}
regions:
  - {name: north, devices: 120, mw: 0.07}
  - {name: south, devices: 80, mw: 0.04}
fleet:
  mix: {battery: 0.4, water_heater: 0.35, ev_charger: 0.25}
  drift: 0.15
  noise_hz: 0.005
  chatty: {share: 0.0, factor: 1}
  clock: {skew: 0s, drift_ppm: 0.0}
network: {rtt: 40ms, rtt_p99: 300ms, loss: 0.01, duplicate: 0.05}
frequency:
  points: [[0s, 50.0], [1s, 50.0], [2s, 49.6], [3s, 49.6], [4s, 50.0], [21s, 50.0], [22s, 49.6], [23s, 49.6], [24s, 50.0]]
faults:
  - {at: 1.33s, do: meter, by: -12s, for: 17.74s}
  - {at: 2.75s, do: clock, node: ["leader:north", "leader:south"], by: -12s, for: 710ms}
  - {at: 4.65s, do: kill, node: 1, for: 3.74s}
  - {at: 5.2s, do: pause, node: [2, "leader:south"], for: 350ms}
  - {at: 5.7s, do: rollback, node: 0, age: 2.52s, for: 14.96s}
  - {at: 24.53s, do: kill, node: all, for: 14.65s}
  - {at: 24.88s, do: clock, node: "leader:south", by: -12s, for: 430ms}
  - {at: 25.27s, do: cut_region, region: north, lose: replies, share: 0.8, for: 1.23s}
  - {at: 30.59s, do: kill, node: ["leader:south", 5, 6], for: 290ms}
amendments:
  - at: 3.29s
    product: droop
    mw:
      north: 0.042
      south: 0.046
