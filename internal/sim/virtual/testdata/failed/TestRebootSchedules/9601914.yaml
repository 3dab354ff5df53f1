name: reboots-9601914
seed: 9601914
duration: 1m50s
cluster: {nodes: 5}
contract: {product: static, lease: 12s, sustain: 15m0s, cover_percent: 25}
regions:
  - {name: north, devices: 60, mw: 0.035}
  - {name: south, devices: 40, mw: 0.02}
fleet:
  mix: {battery: 0.4, water_heater: 0.35, ev_charger: 0.25}
  drift: 0.15
  noise_hz: 0.005
  chatty: {share: 0.0, factor: 1}
  clock: {skew: 0s, drift_ppm: 400.0}
  stuck: {share: 0.1}
network: {rtt: 0s, rtt_p99: 0s, loss: 0.0, duplicate: 0.0}
frequency:
  points: [[0s, 50.0], [10s, 50.0], [10.5s, 49.6], [12s, 49.6], [12.5s, 50.0], [30s, 50.0], [30.5s, 49.6], [36s, 49.6], [36.5s, 50.0], [50s, 50.0], [50.5s, 49.6], [52s, 49.6], [52.5s, 50.0], [1m10s, 50.0], [1m10.5s, 49.6], [1m12s, 49.6], [1m12.5s, 50.0]]
faults:
  - {at: 4.345s, do: clock, node: all, by: -40s, for: 43s}
  - {at: 1m8.745s, do: clock, node: all, by: -8s, for: 18s}
  - {at: 39.138s, do: kill, node: all, for: 1s}
  - {at: 1m12.836s, do: kill, node: all, for: 1s}
  - {at: 31.195s, do: cut_region, region: north, for: 26s}
  - {at: 8.424s, do: reboot_devices, share: 0.5, for: 2s}
  - {at: 24.029s, do: reboot_devices, share: 0.5, for: 3s}
  - {at: 28.263s, do: reboot_devices, share: 0.5, for: 7s}
  - {at: 44.122s, do: reboot_devices, share: 0.5, for: 8s}
  - {at: 1m0.62s, do: reboot_devices, share: 0.5, for: 8s}
  - {at: 1m16.159s, do: reboot_devices, share: 0.5, for: 1s}
  - {at: 1.712s, do: reboot_meter, for: 163ms}
  - {at: 6.611s, do: reboot_meter, for: 669ms}
  - {at: 22.399s, do: reboot_meter, for: 16.271s}
  - {at: 54.122s, do: reboot_meter, for: 23.665s}
