# The twenty largest regions and first four dips of busy.yaml. Every home has a battery, which sells FCR-N too if it passes the probe.
# The dips come 80 s later, once that sale is held. To compare, delete `continuous: true` and the last key, `continuous`.
name: busy-fcr-n
seed: 61
duration: 180s
cluster: {nodes: 7, zones: 3, zone_rtt: 30ms}
contract: {product: droop, lease: 120s, sustain: 15m}
regions:
  - {name: r001, devices: 233900, mw: 70.17}
  - {name: r002, devices: 109000, mw: 32.7}
  - {name: r003, devices: 69800, mw: 20.94}
  - {name: r004, devices: 50900, mw: 15.27}
  - {name: r005, devices: 39800, mw: 11.94}
  - {name: r006, devices: 32600, mw: 9.78}
  - {name: r007, devices: 27500, mw: 8.25}
  - {name: r008, devices: 23700, mw: 7.11}
  - {name: r009, devices: 20800, mw: 6.24}
  - {name: r010, devices: 18600, mw: 5.58}
  - {name: r011, devices: 16700, mw: 5.01}
  - {name: r012, devices: 15200, mw: 4.56}
  - {name: r013, devices: 13900, mw: 4.17}
  - {name: r014, devices: 12800, mw: 3.84}
  - {name: r015, devices: 11900, mw: 3.57}
  - {name: r016, devices: 11100, mw: 3.33}
  - {name: r017, devices: 10400, mw: 3.12}
  - {name: r018, devices: 9700, mw: 2.91}
  - {name: r019, devices: 9200, mw: 2.76}
  - {name: r020, devices: 8700, mw: 2.61}
fleet:
  homes: measured
  start: "13:00"
  mix: {battery: 1, water_heater: 0, ev_charger: 0}
  managed: {spot: 0.5, self_consumption: 0.5, charge: 0.5, continuous: true}
  noise_hz: 0.005
  chatty: {share: 0.01, factor: 20}
  clock: {skew: 1m, drift_ppm: 100}
network: {rtt: 120ms, rtt_p99: 900ms, loss: 0.01, duplicate: 0.005}
frequency:
  points: [[0s, 50.0],
    [88s, 49.95], [89s, 49.55], [95s, 49.55], [95.4s, 49.95],
    [118s, 49.95], [119s, 49.74], [123s, 49.74], [123.4s, 49.95],
    [136s, 49.95], [137s, 49.7], [146s, 49.7], [146.4s, 49.95],
    [158s, 49.95], [159s, 49.76], [162s, 49.76], [162.4s, 49.95]]
continuous:
  product: nordic-fcr-n
  sales:
    - at: 50s
      for: 1h
      mw: {r001: 70.17, r002: 32.7, r003: 20.94, r004: 15.27, r005: 11.94, r006: 9.78, r007: 8.25, r008: 7.11, r009: 6.24, r010: 5.58,
        r011: 5.01, r012: 4.56, r013: 4.17, r014: 3.84, r015: 3.57, r016: 3.33, r017: 3.12, r018: 2.91, r019: 2.76, r020: 2.61}
