name: whole-chaos-8100044
seed: 8100044
duration: 3m25s
cluster: {nodes: 5, zones: 3, zone_rtt: 30ms}
contract: {product: static, lease: 24s, sustain: 15m0s, cover_percent: 25}
regions:
  - {name: north, devices: 200, mw: 0.063, product: nordic-ffr}
  - {name: south, devices: 120, mw: 0.0315, product: static}
fleet:
  mix: {battery: 0.4, water_heater: 0.35, ev_charger: 0.25}
  drift: 0.15
  noise_hz: 0.005
  chatty: {share: 0.01, factor: 20}
  clock: {skew: 1m0s, drift_ppm: 100.0}
  stuck: {share: 0.02}
network: {rtt: 10ms, rtt_p99: 75ms, loss: 0.01, duplicate: 0.005}
frequency:
  points: [[0s, 50.0], [4.11s, 50.0], [5.4s, 49.45], [30.37s, 49.45], [30.77s, 50.0], [34.81s, 50.0], [36.27s, 49.45], [38.43s, 49.45], [38.83s, 50.0]]
faults:
  - {at: 1.13s, do: meter, by: -1m30s, for: 32.41s}
  - {at: 3.76s, do: meter, by: 12s, for: 11.63s}
  - {at: 11.64s, do: reboot_devices, region: north, share: 1.0, for: 1.69s}
  - {at: 12.68s, do: wipe, node: 3, for: 230ms}
  - {at: 29.69s, do: meter, by: -1h0m0s, for: 16.45s}
  - {at: 38.89s, do: clock, node: ["leader:south", 0], by: 1m30s, for: 2.5s}
  - {at: 39.59s, do: kill, node: ["leader:south", 2], for: 460ms}
  - {at: 40.33s, do: kill, node: "leader:south", for: 250ms}
  - {at: 40.81s, do: kill, node: "zone:1", for: 3.6s}
amendments:
  - at: 17.18s
    mw:
      north: 0.063
      south: 0.0315
    products:
      north: nordic-fcr-d-up-static
      south: nordic-fcr-d-up-static
  - at: 51.3s
    mw:
      north: 0.035
      south: 0.0175
    products:
      north: nordic-fcr-d-up
      south: nordic-fcr-d-up
