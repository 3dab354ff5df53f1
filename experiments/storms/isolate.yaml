# The busiest leader is struck at the true peak, and comes back once the storm is over.
name: isolate
duration: 14s
fleet: {drift: 0.15, noise_hz: 0.005, chatty: {share: 0.01, factor: 20}, clock: {skew: 1m, drift_ppm: 100}}
frequency: {points: [[2s, 50.0], [2.5s, 49.6], [3.75s, 49.6], [4.15s, 50.0]]} # released at 5 s
faults: [{at: 5.15s, do: isolate, node: "leader:north", for: 4s}]
