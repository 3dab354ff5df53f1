# A region's requests arrive, but no reply reaches it. Its plans run out while the shard goes on granting new ones.
name: lost-replies
duration: 85s
contract: {product: static, lease: 30s, cover_percent: 100}
regions:
  - {name: north, devices: 150, mw: 0.09}
  - {name: south, devices: 300, mw: 0.12}
network: {rtt: 120ms, rtt_p99: 900ms, loss: 0.01}
faults:
  - {at: 10s, do: cut_region, region: north, lose: replies, for: 40s}
