# scenarios/storm.yaml without its long calm before and after.
name: storm
duration: 10s
fleet: {drift: 0.15, noise_hz: 0.005, chatty: {share: 0.01, factor: 20}, clock: {skew: 1m, drift_ppm: 100}}
frequency: {points: [[2s, 50.0], [2.5s, 49.6], [3.75s, 49.6], [4.15s, 50.0]]} # released at 5 s
