# C1030: under FCR-D, an expired plan answered a new crossing

Fixed.

- **Found by** a tester of the clients and connectors, on real processes, at 1b2866d4.
- **Symptom.** Frequency touched 49.89 Hz, and rested at 49.93 Hz. The region was disarmed, and three leases passed. The owners' pages said standby, with no share, at versions 44 and 45. A dip to 49.5 Hz then got 8,160 W under version 2. The ceiling had left room for it. After a rest at 49.97 Hz it got nothing.
- **Cause.** That of [C1021](C1021-a-touch-of-49.9-hz-uses-up-fcr-d.md): the response runs on at 0 W, and keeps its curve. The fix of [C408](C408-a-dead-plan-answered-a-second-crossing.md) covers only products that lie deeper than the band. `agent.mode` shows the newer plan meanwhile.
- **Fix.** That of C1021, and one more. With the first alone, one of two batteries kept its 3,160 W for three leases after the region was disarmed.
  The planner never cut a battery that was activated but had no response, unless another home had one. It now cuts it to what fits, once the plans pass 105% of the budget. That fault was older, and held for any product.
- **Tests.** Those of C1021, and `planner.TestABatteryThatIsActivatedButIdleIsCutToASmallerContract`. On real processes the dip now gets 0 W.
- **Attacked** on real processes. Within one activation the share was cut, raised, disarmed and armed, and the product was changed three times. Each dip got what was then sold.
