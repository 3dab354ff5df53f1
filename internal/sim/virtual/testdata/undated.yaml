# A cut region's homes reboot before and after each of two dips, so no report has a date.
# Half of them are off for one of the dips, and only its length tells which they saw.
name: undated
duration: 85s
contract: {product: static, lease: 12s}
regions:
  - {name: north, devices: 100, mw: 0.06}
  - {name: south, devices: 200, mw: 0.12}
frequency:
  points: [[0s, 50.0], [6s, 50.0], [7s, 49.6], [9s, 49.6], [9.4s, 50.0],
    [20s, 50.0], [21s, 49.6], [28s, 49.6], [28.4s, 50.0]]
faults:
  - {at: 1s, do: cut_region, region: south, for: 36s}
  - {at: 2s, do: reboot_devices, region: south, share: 1, for: 1s}
  - {at: 13s, do: reboot_devices, region: south, share: 1, for: 1s}
  - {at: 16s, do: reboot_devices, region: south, share: 0.5, for: 15s}
  - {at: 33s, do: reboot_devices, region: south, share: 1, for: 1s}
