# Longer than a lease, with a dip near the end.
name: flood
duration: 150s
fleet: {drift: 0.15, noise_hz: 0.005, chatty: {share: 0.01, factor: 20}, clock: {skew: 1m, drift_ppm: 100}}
frequency: {points: [[132s, 50.0], [132.5s, 49.6], [133.75s, 49.6], [134.15s, 50.0]]}
