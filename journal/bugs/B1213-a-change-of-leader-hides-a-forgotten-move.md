# B1213: a change of leader hides a forgotten move, and nothing says so

Open. It is the part of [O1041](O1041-a-forgotten-move-costs-two-regions-their-pay.md) that its page gives as a cost.

- **Found by** a tester of that fix, on five real nodes, in two runs of two.
- **Symptom.** Three regions sold `static`. After a backup each node was restarted in turn, homes were moved, and there was a dip. The backup was restored, and the moves were repeated.
  All 48 homes that had been moved before the dip were booked in the regions that they had left. One region had 38 records of delivery, where it had had 61. The pay factor and the fleet's energy were right, and the statement showed no doubt.
  With no restarts, all were right. With two products, only 12 `no_share` records were wrong.
- **Cause.** The reports are dated by eras that the restore forgot, so `byDates` cannot name their shard. `Revision.Merge` counts the doubt only between regions of different products, though pay is by region.
- **A lead.** A statement could say how much of each region's energy is in doubt. No fix has been tried.
- **Test.** `settlement.TestAMoversEnergyIsNotBookedUnsaidInARegionThatItMayHaveLeft` is expected to fail.
