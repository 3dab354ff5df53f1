# The north shrinks while the south is armed again, four times over, and the test puts the south's leader far from two nodes.
# They read the two floors apart, so watts that pass between the regions meanwhile are in both.
name: far-leader
seed: 1
duration: 80s
contract: {lease: 12s, cover_percent: 0}
regions: [{name: north, devices: 300, mw: 0.15}, {name: south, devices: 300, mw: 0.22}]
network: {rtt: 10ms, rtt_p99: 20ms}
faults:
  - {at: 1s, do: cut_region, region: south, for: 14s}
  - {at: 20s, do: cut_region, region: south, for: 14.25s}
  - {at: 39s, do: cut_region, region: south, for: 14.5s}
  - {at: 58s, do: cut_region, region: south, for: 14.75s}
amendments:
  - {at: 15s, mw: {north: 0.03}}
  - {at: 28s, mw: {north: 0.15}}
  - {at: 34.25s, mw: {north: 0.03}}
  - {at: 47s, mw: {north: 0.15}}
  - {at: 53.5s, mw: {north: 0.03}}
  - {at: 66s, mw: {north: 0.15}}
  - {at: 72.75s, mw: {north: 0.03}}
