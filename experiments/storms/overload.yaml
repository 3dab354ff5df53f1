# Nobody holds a plan when the storm breaks: a reboot has voided every lease, and nothing was heard since.
name: overload
duration: 20s
fleet: {drift: 0.15, noise_hz: 0.005, chatty: {share: 0.01, factor: 20}, clock: {skew: 1m, drift_ppm: 100}}
frequency: {points: [[2s, 50.0], [2.5s, 49.6], [3.75s, 49.6], [4.15s, 50.0]]} # released at 5 s
faults:
  - {at: 0.2s, do: reboot_devices, share: 1, for: 0.3s}
  - {at: 0.1s, do: cut_region, region: north, for: 4.8s}
  - {at: 0.1s, do: cut_region, region: central, for: 4.8s}
  - {at: 0.1s, do: cut_region, region: south, for: 4.8s}
  - {at: 0.1s, do: cut_region, region: east, for: 4.8s}
  - {at: 0.1s, do: cut_region, region: west, for: 4.8s}
  - {at: 0.1s, do: cut_region, region: coast, for: 4.8s}
  - {at: 0.1s, do: cut_region, region: valley, for: 4.8s}
  - {at: 0.1s, do: cut_region, region: uplands, for: 4.8s}
  - {at: 0.1s, do: cut_region, region: islands, for: 4.8s}
