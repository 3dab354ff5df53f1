# One site of three is lost, one more node restarts, and no operator acts. That is played twice, with a dip in each outage.
# The first restart comes 1 s after the loss, so the node's peers can vouch for it. The second comes with the loss, when they cannot:
# its groups then wait for the site, and other shards take over their shares once their leases end.
name: site-and-restart
seed: 41
duration: 3m30s
cluster: {nodes: 9, zones: 3}
contract: {product: static, lease: 30s, cover_percent: 100}
regions:
  - {name: north, devices: 1000, mw: 0.5}
  - {name: south, devices: 1000, mw: 0.5}
  - {name: east, devices: 1000, mw: 0.5}
  - {name: west, devices: 1000, mw: 0.5}
  - {name: coast, devices: 1000, mw: 0.5}
  - {name: hills, devices: 1000, mw: 0.5}
network: {rtt: 120ms, rtt_p99: 900ms, loss: 0.01}
frequency:
  points: [[0s, 50.0], [45s, 50.0], [46s, 49.6], [50s, 49.6], [50.4s, 50.0],
    [165s, 50.0], [166s, 49.6], [170s, 49.6], [170.4s, 50.0]]
faults:
  - {at: 5s, do: kill, node: "zone:0", for: 60s}
  - {at: 6s, do: kill, node: 4, for: 2s}
  - {at: 105s, do: kill, node: "zone:0", for: 75s}
  - {at: 105s, do: kill, node: 4, for: 2s}
