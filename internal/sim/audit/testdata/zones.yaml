# On the field network each zone in turn is lost at the peak of a storm: killed, cut off and wiped. Meanwhile a leader is starved.
name: zones
duration: 90s
cluster: {nodes: 5, zones: 3, zone_rtt: 30ms}
contract: {product: static, lease: 24s, sustain: 15m}
regions:
  - {name: north, devices: 2400, mw: 1.8}
  - {name: south, devices: 1200, mw: 0.9}
  - {name: islands, devices: 400, mw: 0.3}
fleet:
  chatty: {share: 0.01, factor: 20}
  clock: {skew: 1h, drift_ppm: 200}
network: {rtt: 120ms, rtt_p99: 900ms, loss: 0.01, duplicate: 0.005, sticky: 0.8, burst: 2s, rebind: 30s}
frequency:
  points: [[0s, 50.0], [2s, 50.0], [3s, 49.6], [5s, 49.6], [5.4s, 50.0], [17s, 50.0], [18s, 49.6], [20s, 49.6], [20.4s, 50.0],
    [34s, 50.0], [35s, 49.6], [37s, 49.6], [37.4s, 50.0]]
faults:
  - {at: 6.5s, do: kill, node: "zone:0", for: 6s}
  - {at: 8s, do: starve, node: "leader:north", share: 0.8, for: 20s}
  - {at: 21.5s, do: isolate, node: "zone:2", for: 8s}
  - {at: 38.5s, do: wipe, node: "zone:1", for: 3s}
