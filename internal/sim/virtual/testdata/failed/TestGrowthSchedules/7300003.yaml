name: growth-chaos-7300003
seed: 7300003
duration: 3m59s
cluster: {nodes: 5, zones: 3, zone_rtt: 30ms, shard_size: 160}
contract: {product: static, lease: 12s, sustain: 1m0s, cover_percent: 25}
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
  stuck: {share: 0.005}
network: {rtt: 40ms, rtt_p99: 300ms, loss: 0.01, duplicate: 0.005, sticky: 0.8, burst: 2s, rebind: 10m0s}
frequency:
  points: [[0s, 50.0], [4.85s, 50.0], [5.95s, 49.6], [10.66s, 49.6], [11.06s, 50.0], [16.52s, 50.0], [17.49s, 49.45], [20.49s, 49.45], [20.89s, 50.0]]
faults:
  - {at: 3.77s, do: clock, node: 1, by: -3s, for: 13.7s}
  - {at: 12.21s, do: reboot_devices, region: north, share: 0.02, for: 6.52s}
  - {at: 21.64s, do: starve, node: all, share: 0.5, for: 1.38s}
  - {at: 23.41s, do: rollback, node: 3, age: 19.33s, for: 350ms}
  - {at: 28.81s, do: rollback, node: [3, "leader:north"], age: 9.32s, for: 160ms}
amendments:
  - at: 49s
    mw:
      added: 0.016
growth:
  - at: 11.72s
    move: {from: north, to: south, devices: 21}
  - at: 21.23s
    enroll: {added: 40, north: 9}
  - at: 21.23s
    move: {from: south, to: added, devices: 11}
  - at: 25.38s
    enroll: {north: 80}
  - at: 25.38s
    move: {from: north, to: added, devices: 40}
  - at: 25.38s
    move: {from: added, to: south, devices: 51}
