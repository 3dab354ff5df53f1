# Nothing happens. The first minute is left out of the figures.
name: calm
duration: 100s
fleet: {drift: 0.15, noise_hz: 0.005, chatty: {share: 0.01, factor: 20}, clock: {skew: 1m, drift_ppm: 100}}
