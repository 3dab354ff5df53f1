# Share moves south just as the north is cut off, so the north cannot be told to shrink.
name: moving-share
duration: 70s
contract: {lease: 20s}
regions:
  - {name: north, devices: 600}
  - {name: south, devices: 600}
amendments:
  - {at: 2s, mw: {north: 0.3, south: 0.6}}
faults:
  - {at: 1s, do: cut_region, region: north, for: 8s}
