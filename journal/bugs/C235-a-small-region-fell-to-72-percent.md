# A small region fell to 72% with no promise broken

- **Status.** Fixed where a load of up to 30% of the share has power to spare. A larger one fits under the ceiling only once the region is under 75%, which is the [limit for small regions](../../docs/reserve.md#limits).
- **Found by** the audit at 5a52152, in virtual time.
- **Symptom.** `TestSmallRegionsStayWhole/115` failed: the islands, of 30 kW, could deliver 72.2% at the least, where 97% less one car is 72.5%. Its scenario did that under 5 orders of 16. Seeds 101 to 200 all passed under order 1.
- **Cause,** traced. Every battery was planned for all that it offered, and the plans stood at about 29 kW for two minutes. Two loads had power to spare, but either would have passed 105%. Then a car left.
- **Fix.** Batteries give way until the load that is recalled fits, if that leaves 90% (`planner/scarce.go`).
- **What failed.** That alone left three of the five orders failing. The car was the one load that was recalled, and no room could be made for it. So such a load is not recalled.
- **Run again.** None of the 16 orders falls under 76%. In the five, the time under 98% before the car left fell from 129 s to 60 s. The other eleven have the same figures as before.
- **Test.** `planner.TestAFullBatteryMakesRoomForALoadThatIsLargerThanTheGap`.
- **Cost.** In those five the region was under 95% for 2 to 5 s while the room was made.
- **Cars.** At first, if only a car had power to spare, the gap stayed: four of the 16 runs ended at 94.5%. Batteries then gave way for a car under droop ([C1180](C1180-a-tiny-droop-region-with-weak-batteries-is-short.md)), and now do under a step too.
  The region is short by less than that car meanwhile (`shard.TestBatteriesMakeRoomForACarThatIsAQuarterOfTheShare`). They do not where headroom displaces plans, since a wasteful load could leave at the same moment.
