# A fleet that no constant was fitted to: 150,000 homes in 30 regions, on six nodes in three far zones, over a worse network.
name: untuned
seed: 1
duration: 30s
cluster: {nodes: 6, zones: 3, zone_rtt: 50ms}
contract: {product: static, lease: 120s, sustain: 15m}
regions:
  - {name: r01, devices: 45000, mw: 33.75}
  - {name: r02, devices: 30000, mw: 22.5}
  - {name: r03, devices: 21000, mw: 15.75}
  - {name: r04, devices: 2000, mw: 1.5}
  - {name: r05, devices: 2000, mw: 1.5}
  - {name: r06, devices: 2000, mw: 1.5}
  - {name: r07, devices: 2000, mw: 1.5}
  - {name: r08, devices: 2000, mw: 1.5}
  - {name: r09, devices: 2000, mw: 1.5}
  - {name: r10, devices: 2000, mw: 1.5}
  - {name: r11, devices: 2000, mw: 1.5}
  - {name: r12, devices: 2000, mw: 1.5}
  - {name: r13, devices: 2000, mw: 1.5}
  - {name: r14, devices: 2000, mw: 1.5}
  - {name: r15, devices: 2000, mw: 1.5}
  - {name: r16, devices: 2000, mw: 1.5}
  - {name: r17, devices: 2000, mw: 1.5}
  - {name: r18, devices: 2000, mw: 1.5}
  - {name: r19, devices: 2000, mw: 1.5}
  - {name: r20, devices: 2000, mw: 1.5}
  - {name: r21, devices: 2000, mw: 1.5}
  - {name: r22, devices: 2000, mw: 1.5}
  - {name: r23, devices: 2000, mw: 1.5}
  - {name: r24, devices: 2000, mw: 1.5}
  - {name: r25, devices: 2000, mw: 1.5}
  - {name: r26, devices: 2000, mw: 1.5}
  - {name: r27, devices: 2000, mw: 1.5}
  - {name: r28, devices: 2000, mw: 1.5}
  - {name: r29, devices: 2000, mw: 1.5}
  - {name: r30, devices: 2000, mw: 1.5}
fleet:
  drift: 0.15
  noise_hz: 0.005
  chatty: {share: 0.03, factor: 10}
  clock: {skew: 1m, drift_ppm: 100}
network: {rtt: 200ms, rtt_p99: 700ms, loss: 0.02, duplicate: 0.01}
frequency:
  points: [[0s, 50.0], [3s, 50.0], [4s, 49.5], [6s, 49.5], [6.2s, 50.0], [16s, 50.0], [16.5s, 49.6], [18s, 49.6], [18.2s, 50.0]]
