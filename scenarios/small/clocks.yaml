# Two like dips, 20 s apart. The nodes restart with clocks that are slow by just that much, and the meter reboots.
name: clocks
duration: 70s
contract: {lease: 12s}
regions: [{name: north, devices: 300, mw: 0.17}, {name: south, devices: 200, mw: 0.1}]
frequency:
  points: [[0s, 50], [20s, 50], [20.5s, 49.6], [24s, 49.6], [24.5s, 50], [40s, 50], [40.5s, 49.6], [44s, 49.6], [44.5s, 50]]
faults:
  - {at: 3s, do: kill, node: all, for: 2s}
  - {at: 4s, do: clock, node: all, by: -20s, for: 48s}
  - {at: 30s, do: reboot_meter, for: 3s}
  - {at: 36s, do: cut_region, region: north, for: 14s}
