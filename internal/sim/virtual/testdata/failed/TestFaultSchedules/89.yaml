name: whole-chaos-89
seed: 89
duration: 1m27s
cluster: {nodes: 5}
contract: {product: droop, lease: 2m0s, sustain: 15m0s}
regions:
  - {name: north, devices: 200, mw: 0.14}
  - {name: south, devices: 120, mw: 0.07}
fleet:
  mix: {battery: 0.4, water_heater: 0.35, ev_charger: 0.25}
  drift: 0.15
  noise_hz: 0.005
  chatty: {share: 0.01, factor: 20}
  clock: {skew: 1m0s, drift_ppm: 100.0}
network: {rtt: 10ms, rtt_p99: 75ms, loss: 0.03, duplicate: 0.005}
frequency:
  points: [[0s, 50.0], [3.36s, 50.0], [4.75s, 49.7], [7.59s, 49.7], [7.99s, 50.0], [16.36s, 50.0], [17.67s, 49.7], [20.23s, 49.7], [20.63s, 50.0]]
faults:
  - {at: 8.86s, do: cut_region, region: north, for: 3.99s}
  - {at: 13.98s, do: reboot_devices, share: 1.0, for: 12.35s}
  - {at: 21.55s, do: kill, node: "leader:south", for: 110ms}
  - {at: 21.74s, do: wipe, node: 4, for: 790ms}
  - {at: 22.53s, do: cut_region, region: north, for: 2.93s}
  - {at: 24.04s, do: kill, node: ["leader:south", 3], for: 460ms}
