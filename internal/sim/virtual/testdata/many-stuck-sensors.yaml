# So many sensors fail, on a calm grid, that some are sure to hold a response for the whole run.
name: many-stuck-sensors
duration: 150s
contract: {product: static, lease: 24s, sustain: 10s}
regions:
  - {name: north, devices: 600, mw: 0.3}
fleet:
  stuck: {share: 0.1}
