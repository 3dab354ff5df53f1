name: growth-chaos-36
seed: 36
duration: 3m58s
cluster: {nodes: 5, zones: 3, zone_rtt: 2ms, shard_size: 160}
contract: {product: droop, lease: 12s, sustain: 1m0s, cover_percent: 25}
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
  stuck: {share: 0.02}
network: {rtt: 40ms, rtt_p99: 300ms, loss: 0.08, duplicate: 0.005}
frequency:
  points: [[0s, 50.0], [5.55s, 50.0], [6.83s, 49.7], [39.57s, 49.7], [39.97s, 50.0]]
faults:
  - {at: 40.72s, do: reboot_devices, share: 0.02, for: 1.41s}
  - {at: 40.97s, do: starve, node: "zone:2", share: 0.9, for: 220ms}
  - {at: 41.06s, do: cut_region, region: north, for: 2.22s}
  - {at: 41.44s, do: pause, node: "zone:1", for: 2.35s}
  - {at: 47.24s, do: meter, hz: 49.7, for: 10.57s}
  - {at: 33.72s, do: upgrade, node: 4, for: 1.06s}
  - {at: 36.72s, do: upgrade, node: 2, for: 640ms}
  - {at: 39.72s, do: upgrade, node: 0, for: 850ms}
  - {at: 42.72s, do: upgrade, node: 1, for: 360ms}
  - {at: 45.72s, do: upgrade, node: 3, for: 670ms}
amendments:
  - at: 1m14s
    mw:
      added: 0.016
growth:
  - at: 38.87s
    move: {from: north, to: south, devices: 21}
  - at: 40.53s
    enroll: {added: 40, north: 9}
  - at: 40.53s
    move: {from: south, to: added, devices: 11}
  - at: 48.43s
    enroll: {north: 80}
