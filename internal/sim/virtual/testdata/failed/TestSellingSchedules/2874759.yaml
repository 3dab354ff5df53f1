name: brief-chaos-2874759
seed: 2874759
duration: 3m15s
cluster: {nodes: 5}
contract: {product: droop, lease: 12s, sustain: 15m0s, cover_percent: 25}
regions:
  - {name: north, devices: 200, mw: 0.063, product: nordic-fcr-d-up-static}
  - {name: south, devices: 120, mw: 0.0175, product: nordic-fcr-d-up}
fleet:
  mix: {battery: 0.4, water_heater: 0.35, ev_charger: 0.25}
  drift: 0.15
  noise_hz: 0.005
  chatty: {share: 0.01, factor: 20}
  clock: {skew: 1m0s, drift_ppm: 100.0}
  unsteady: {share: 1.0}
network: {rtt: 10ms, rtt_p99: 75ms, loss: 0.03, duplicate: 0.005}
frequency:
  points: [[0s, 50.0], [5.71s, 50.0], [7.06s, 49.6], [11.43s, 49.6], [11.83s, 49.775], [25s, 49.775], [26s, 49.45], [29.53s, 49.45], [29.93s, 50.0]]
faults:
  - {at: 5.27s, do: clock, node: [4, 3], by: -1h0m0s, for: 12.35s}
  - {at: 12.96s, do: kill, node: [4, "leader:north"], for: 2.62s}
  - {at: 13.03s, do: reboot_devices, share: 1.0, for: 3.94s}
  - {at: 13.33s, do: clock, node: ["leader:north", 3, 0], by: 12s, for: 3.6s}
  - {at: 13.61s, do: rollback, node: "leader:south", age: 2.75s, for: 2.64s}
amendments:
  - at: 16.22s
    for: 20.55s
    stand_down: [north]
  - at: 56.83s
    mw:
      north: 0.063
      south: 0.0315
    products:
      north: droop
      south: droop
