# The south is cut off for longer than a lease. The north has room, but is in another group, so it must not cover.
name: groups
duration: 45s
contract: {lease: 12s, cover_percent: 100}
regions:
  - {name: north, devices: 300, mw: 0.1, group: SE2}
  - {name: south, devices: 300, mw: 0.1, group: SE3}
faults:
  - {at: 1s, do: cut_region, region: south, for: 25s}
