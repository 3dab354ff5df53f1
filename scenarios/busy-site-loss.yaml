# The fleet and the dips of busy. A site of three nodes dies at the peak of the third storm, and is back before the sixth.
name: busy-site-loss
seed: 63
duration: 170s
cluster: {nodes: 7, zones: 3, zone_rtt: 30ms}
contract: {product: droop, lease: 120s, sustain: 15m}
regions:
  - {name: r001, devices: 233900, mw: 175.425}
  - {name: r002, devices: 109000, mw: 81.75}
  - {name: r003, devices: 69800, mw: 52.35}
  - {name: r004, devices: 50900, mw: 38.175}
  - {name: r005, devices: 39800, mw: 29.85}
  - {name: r006, devices: 32600, mw: 24.45}
  - {name: r007, devices: 27500, mw: 20.625}
  - {name: r008, devices: 23700, mw: 17.775}
  - {name: r009, devices: 20800, mw: 15.6}
  - {name: r010, devices: 18600, mw: 13.95}
  - {name: r011, devices: 16700, mw: 12.525}
  - {name: r012, devices: 15200, mw: 11.4}
  - {name: r013, devices: 13900, mw: 10.425}
  - {name: r014, devices: 12800, mw: 9.6}
  - {name: r015, devices: 11900, mw: 8.925}
  - {name: r016, devices: 11100, mw: 8.325}
  - {name: r017, devices: 10400, mw: 7.8}
  - {name: r018, devices: 9700, mw: 7.275}
  - {name: r019, devices: 9200, mw: 6.9}
  - {name: r020, devices: 8700, mw: 6.525}
  - {name: r021, devices: 8200, mw: 6.15}
  - {name: r022, devices: 7800, mw: 5.85}
  - {name: r023, devices: 7400, mw: 5.55}
  - {name: r024, devices: 7100, mw: 5.325}
  - {name: r025, devices: 6800, mw: 5.1}
  - {name: r026, devices: 6500, mw: 4.875}
  - {name: r027, devices: 6200, mw: 4.65}
  - {name: r028, devices: 6000, mw: 4.5}
  - {name: r029, devices: 5800, mw: 4.35}
  - {name: r030, devices: 5500, mw: 4.125}
  - {name: r031, devices: 5300, mw: 3.975}
  - {name: r032, devices: 5200, mw: 3.9}
  - {name: r033, devices: 5000, mw: 3.75}
  - {name: r034, devices: 4800, mw: 3.6}
  - {name: r035, devices: 4700, mw: 3.525}
  - {name: r036, devices: 4500, mw: 3.375}
  - {name: r037, devices: 4400, mw: 3.3}
  - {name: r038, devices: 4300, mw: 3.225}
  - {name: r039, devices: 4200, mw: 3.15}
  - {name: r040, devices: 4000, mw: 3}
  - {name: r041, devices: 3900, mw: 2.925}
  - {name: r042, devices: 3800, mw: 2.85}
  - {name: r043, devices: 3700, mw: 2.775}
  - {name: r044, devices: 3600, mw: 2.7}
  - {name: r045, devices: 3500, mw: 2.625}
  - {name: r046, devices: 3500, mw: 2.625}
  - {name: r047, devices: 3400, mw: 2.55}
  - {name: r048, devices: 3300, mw: 2.475}
  - {name: r049, devices: 3200, mw: 2.4}
  - {name: r050, devices: 3200, mw: 2.4}
  - {name: r051, devices: 3100, mw: 2.325}
  - {name: r052, devices: 3000, mw: 2.25}
  - {name: r053, devices: 3000, mw: 2.25}
  - {name: r054, devices: 2900, mw: 2.175}
  - {name: r055, devices: 2800, mw: 2.1}
  - {name: r056, devices: 2800, mw: 2.1}
  - {name: r057, devices: 2700, mw: 2.025}
  - {name: r058, devices: 2700, mw: 2.025}
  - {name: r059, devices: 2600, mw: 1.95}
  - {name: r060, devices: 2600, mw: 1.95}
  - {name: r061, devices: 2500, mw: 1.875}
  - {name: r062, devices: 2500, mw: 1.875}
  - {name: r063, devices: 2500, mw: 1.875}
  - {name: r064, devices: 2400, mw: 1.8}
  - {name: r065, devices: 2400, mw: 1.8}
  - {name: r066, devices: 2300, mw: 1.725}
  - {name: r067, devices: 2300, mw: 1.725}
  - {name: r068, devices: 2300, mw: 1.725}
  - {name: r069, devices: 2200, mw: 1.65}
  - {name: r070, devices: 2200, mw: 1.65}
  - {name: r071, devices: 2100, mw: 1.575}
  - {name: r072, devices: 2100, mw: 1.575}
  - {name: r073, devices: 2100, mw: 1.575}
  - {name: r074, devices: 2100, mw: 1.575}
  - {name: r075, devices: 2000, mw: 1.5}
  - {name: r076, devices: 2000, mw: 1.5}
  - {name: r077, devices: 2000, mw: 1.5}
  - {name: r078, devices: 1900, mw: 1.425}
  - {name: r079, devices: 1900, mw: 1.425}
  - {name: r080, devices: 1900, mw: 1.425}
  - {name: r081, devices: 1900, mw: 1.425}
  - {name: r082, devices: 1800, mw: 1.35}
  - {name: r083, devices: 1800, mw: 1.35}
  - {name: r084, devices: 1800, mw: 1.35}
  - {name: r085, devices: 1800, mw: 1.35}
  - {name: r086, devices: 1700, mw: 1.275}
  - {name: r087, devices: 1700, mw: 1.275}
  - {name: r088, devices: 1700, mw: 1.275}
  - {name: r089, devices: 1700, mw: 1.275}
  - {name: r090, devices: 1700, mw: 1.275}
  - {name: r091, devices: 1600, mw: 1.2}
  - {name: r092, devices: 1600, mw: 1.2}
  - {name: r093, devices: 1600, mw: 1.2}
  - {name: r094, devices: 1600, mw: 1.2}
  - {name: r095, devices: 1600, mw: 1.2}
  - {name: r096, devices: 1500, mw: 1.125}
  - {name: r097, devices: 1500, mw: 1.125}
  - {name: r098, devices: 1500, mw: 1.125}
  - {name: r099, devices: 1500, mw: 1.125}
  - {name: r100, devices: 1500, mw: 1.125}
fleet:
  drift: 0.15
  noise_hz: 0.005
  chatty: {share: 0.01, factor: 20}
  clock: {skew: 1m, drift_ppm: 100}
network: {rtt: 120ms, rtt_p99: 900ms, loss: 0.01, duplicate: 0.005}
frequency:
  points: [[0s, 50.0],
    [8s, 49.95], [9s, 49.55], [15s, 49.55], [15.4s, 49.95],
    [38s, 49.95], [39s, 49.74], [43s, 49.74], [43.4s, 49.95],
    [56s, 49.95], [57s, 49.7], [66s, 49.7], [66.4s, 49.95],
    [78s, 49.95], [79s, 49.76], [82s, 49.76], [82.4s, 49.95],
    [92s, 49.95], [93s, 49.66], [98s, 49.66], [98.4s, 49.95],
    [112s, 49.95], [113s, 49.75], [117s, 49.75], [117.4s, 49.95],
    [132s, 49.95], [133s, 49.55], [139s, 49.55], [139.4s, 49.95]]
faults:
  - {at: 67.6s, do: kill, node: "zone:0", for: 40s}
