# Slow, lossy and repetitive links, and homes that lose power, under droop.
name: bad-network
duration: 80s
contract: {product: droop, lease: 12s}
regions:
  - {name: north, devices: 300, mw: 0.21}
  - {name: south, devices: 300, mw: 0.18}
network: {rtt: 600ms, rtt_p99: 6s, loss: 0.1, duplicate: 0.3}
frequency:
  points: [[0s, 50.0], [3s, 50.0], [4s, 49.6], [8s, 49.6], [8.4s, 50.0]]
faults:
  - {at: 6s, do: reboot_devices, share: 0.1, for: 5s}
  - {at: 9.5s, do: reboot_devices, share: 0.3, for: 1s}
  - {at: 20s, do: cut_region, region: south, for: 15s}
