# C1030: under FCR-D, an expired plan answers a new crossing

Open.

- **Found by** a tester of the clients and connectors, on real processes, at 1b2866d4.
- **Symptom.** Frequency touched 49.89 Hz, and rested at 49.93 Hz. The region was disarmed, and three leases passed. The owners' pages said standby, with no share, at versions 44 and 45. A dip to 49.5 Hz then got 8,160 W under version 2. The ceiling had left room for it. After a rest at 49.97 Hz it got nothing.
- **Cause.** That of [C1021](C1021-a-touch-of-49.9-hz-uses-up-fcr-d.md): the response runs on at 0 W, and keeps its curve. The fix of [C408](C408-a-dead-plan-answered-a-second-crossing.md) covers only products that lie deeper than the band. `agent.mode` shows the newer plan meanwhile.
- **Test.** None yet.
