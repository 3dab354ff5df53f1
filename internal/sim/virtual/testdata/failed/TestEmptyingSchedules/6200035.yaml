name: growth-chaos-6200035
seed: 6200035
duration: 4m51s
cluster: {nodes: 5, shard_size: 160}
contract: {product: static, lease: 24s, sustain: 15m0s, cover_percent: 25}
regions:
  - {name: north, devices: 160, mw: 0.09}
  - {name: south, devices: 80, mw: 0.04}
  - {name: added, devices: 0, mw: 0.0}
fleet:
  mix: {battery: 0.4, water_heater: 0.35, ev_charger: 0.25}
  drift: 0.15
  noise_hz: 0.005
  chatty: {share: 0.01, factor: 20}
  clock: {skew: 1m0s, drift_ppm: 100.0}
  unsteady: {share: 0.3}
network: {rtt: 120ms, rtt_p99: 900ms, loss: 0.01, duplicate: 0.05, sticky: 0.8, burst: 2s, rebind: 10m0s}
frequency:
  points: [[0s, 50.0], [1m0.2s, 50.0], [1m0.76s, 49.6], [1m42.67s, 49.6], [1m43.07s, 50.0], [1m48.52s, 50.0], [1m49.65s, 49.7], [1m54.23s, 49.7], [1m54.63s, 50.0]]
faults:
  - {at: 36.6s, do: cut_region, region: north, for: 40.19s}
  - {at: 1m43.98s, do: kill, node: ["leader:north", "leader:south"], for: 140ms}
  - {at: 1m44.32s, do: reboot_devices, region: south, share: 1.0, for: 240ms}
  - {at: 1m44.94s, do: isolate, node: ["leader:north", "leader:south"], for: 80ms}
  - {at: 1m49.4s, do: isolate, node: ["leader:north", "leader:south"], one_way: true, for: 80ms}
  - {at: 2m2.92s, do: isolate, node: "leader:south", for: 2.1s}
amendments:
  - at: 2m15s
    mw:
      added: 0.016
growth:
  - at: 1m44.11s
    move: {from: north, to: south, devices: 21}
  - at: 1m54.18s
    enroll: {added: 40, north: 9}
  - at: 1m54.43s
    move: {from: south, to: added, devices: 11}
  - at: 1m59.36s
    enroll: {north: 80}
  - at: 1m59.36s
    move: {from: added, to: south, devices: 51}
  - at: 1m59.36s
    move: {from: north, to: added, devices: 40}
