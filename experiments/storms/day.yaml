# Calm for long enough that every seat takes snapshots.
name: day
duration: 11m
fleet: {drift: 0.15, noise_hz: 0.005, chatty: {share: 0.01, factor: 20}, clock: {skew: 1m, drift_ppm: 100}}
