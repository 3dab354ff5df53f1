# As overload.yaml, but the leases truly run out, in the ledgers too.
name: expired
duration: 56s
fleet: {drift: 0.15, noise_hz: 0.005, chatty: {share: 0.01, factor: 20}, clock: {skew: 1m, drift_ppm: 100}}
contract: {lease: 40s}
frequency: {points: [[41s, 50.0], [41.5s, 49.6], [42.75s, 49.6], [43.15s, 50.0]]} # released at 44 s
faults:
  - {at: 0.1s, do: cut_region, region: north, for: 43.8s}
  - {at: 0.1s, do: cut_region, region: central, for: 43.8s}
  - {at: 0.1s, do: cut_region, region: south, for: 43.8s}
  - {at: 0.1s, do: cut_region, region: east, for: 43.8s}
  - {at: 0.1s, do: cut_region, region: west, for: 43.8s}
  - {at: 0.1s, do: cut_region, region: coast, for: 43.8s}
  - {at: 0.1s, do: cut_region, region: valley, for: 43.8s}
  - {at: 0.1s, do: cut_region, region: uplands, for: 43.8s}
  - {at: 0.1s, do: cut_region, region: islands, for: 43.8s}
