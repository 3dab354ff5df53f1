name: growth-chaos-7
seed: 7
duration: 3m9s
cluster: {nodes: 5, zones: 3, zone_rtt: 2ms, shard_size: 160}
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
network: {rtt: 40ms, rtt_p99: 300ms, loss: 0.01, duplicate: 0.05, sticky: 0.8, burst: 2s, rebind: 10m0s}
frequency:
  points: [[0s, 50.0], [5.6s, 50.0], [7.33s, 49.45], [12.27s, 49.45], [12.67s, 50.0]]
faults:
  - {at: 13.89s, do: reboot_meter, for: 1.31s}
amendments:
  - at: 32.86s
    mw:
      added: 0.016
growth:
  - at: 12.26s
    move: {from: north, to: south, devices: 21}
  - at: 13.9s
    enroll: {added: 40, north: 9}
  - at: 13.9s
    move: {from: south, to: added, devices: 11}
  - at: 17.86s
    enroll: {north: 80}
  - at: 17.86s
    move: {from: north, to: added, devices: 40}
  - at: 17.86s
    move: {from: added, to: south, devices: 51}
