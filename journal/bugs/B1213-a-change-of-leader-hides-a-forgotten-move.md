# B1213: a change of leader hides a forgotten move, and nothing says so

Fixed. A move is replayed from the audit log under its first date, and the guess by eras is gone, with its tests: see [the annals](../annals.md). With no date the record says `region_unknown`, unless its plan names the product (`apiserver.TestForgottenMovesAreReplayedUnderTheirDates`, `settlement.TestAReplayedMoveGoesByItsFirstDate`). The rest of this page is from before that.

*Then:* Fixed, as far as can be known: the statement says whose region is in doubt. It was the part of [O1041](O1041-a-forgotten-move-costs-two-regions-their-pay.md) that its page gave as a cost.

- **Found by** a tester of that fix, on five real nodes, in two runs of two.
- **Symptom.** Three regions sold `static`. After a backup each node was restarted in turn, homes were moved, and there was a dip. The backup was restored, and the moves were repeated.
  All 48 homes that had been moved before the dip were booked in the regions that they had left. One region had 38 records of delivery, where it had had 61. The pay factor and the fleet's energy were right, and the statement showed no doubt.
  With no restarts, all were right. With two products, only 12 `no_share` records were wrong.
- **Cause.** The reports are dated by eras that the restore forgot, so `byDates` cannot name their shard. `Revision.Merge` counts the doubt only between regions of different products, though pay is by region.
- **Fix.** A record that a forgotten move may have put in the wrong region has the caveat `region_unknown`. Each region's totals count those records and sum their energy, and `prearm settle` and the console say so.
  The pay factor stands where both regions sold one product, since it is the same either way. A move between two shards of one region raises no doubt.
  The likeliest region is that whose other homes heard the same era: see [B1343](B1343-a-move-to-a-new-region-is-booked-in-the-old.md).
- **Why the region is not sure.** An era's id is a hash, and only the lost entries said which shard had it. An id that named its shard would tell, but would leave fewer bits to keep a forgotten era apart from a later one. That was not built.
- **Test.** `settlement.TestARecordSaysIfAForgottenMoveHidesItsRegion`. In the tester's case on real nodes, 84 records now say so, and all 160 are in the right region.
- **Cost.** A move that is new after a restore looks like a repeat, so it too can put a record of the forgotten time in doubt.
- **Attacked** on real nodes. A closed statement with such caveats kept its bytes through later moves, restarts and a restore. So did one that the last release had closed, through the upgrade. A second restore broke it: [B1481](B1481-a-second-restore-books-a-later-move-early.md).
