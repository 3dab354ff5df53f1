# All of large, and then a second dip. A site of five nodes dies at the peak of its storm.
name: large-site-loss
seed: 64
duration: 130s
cluster: {nodes: 15, zones: 3, zone_rtt: 30ms}
contract: {product: static, lease: 120s, sustain: 15m}
regions:
  - {name: r001, devices: 1365100, mw: 1023.83}
  - {name: r002, devices: 731700, mw: 548.775}
  - {name: r003, devices: 508000, mw: 381}
  - {name: r004, devices: 392100, mw: 294.075}
  - {name: r005, devices: 320700, mw: 240.525}
  - {name: r006, devices: 272200, mw: 204.15}
  - {name: r007, devices: 236900, mw: 177.675}
  - {name: r008, devices: 210100, mw: 157.575}
  - {name: r009, devices: 189000, mw: 141.75}
  - {name: r010, devices: 171900, mw: 128.925}
  - {name: r011, devices: 157800, mw: 118.35}
  - {name: r012, devices: 145900, mw: 109.425}
  - {name: r013, devices: 135700, mw: 101.775}
  - {name: r014, devices: 127000, mw: 95.25}
  - {name: r015, devices: 119300, mw: 89.475}
  - {name: r016, devices: 112600, mw: 84.45}
  - {name: r017, devices: 106600, mw: 79.95}
  - {name: r018, devices: 101300, mw: 75.975}
  - {name: r019, devices: 96500, mw: 72.375}
  - {name: r020, devices: 92100, mw: 69.075}
  - {name: r021, devices: 88200, mw: 66.15}
  - {name: r022, devices: 84500, mw: 63.375}
  - {name: r023, devices: 81200, mw: 60.9}
  - {name: r024, devices: 78200, mw: 58.65}
  - {name: r025, devices: 75400, mw: 56.55}
fleet:
  drift: 0.15
  noise_hz: 0.005
  chatty: {share: 0.01, factor: 20}
  clock: {skew: 1m, drift_ppm: 100}
network: {rtt: 120ms, rtt_p99: 900ms, loss: 0.01, duplicate: 0.005}
frequency:
  points: [[0s, 50.0], [10s, 50.0], [12s, 49.6], [18s, 49.6], [18.4s, 50.0],
    [55s, 50.0], [57s, 49.6], [63s, 49.6], [63.4s, 50.0]]
faults:
  - {at: 64.6s, do: kill, node: "zone:0", for: 50s}
