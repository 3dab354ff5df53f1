# B1343: homes that moved to a forgotten region are booked under their old one

Fixed. A move is replayed from the audit log under its first date, and the guess by eras is gone, with its tests: see [the annals](../annals.md). With no date the record says `region_unknown`, unless its plan names the product (`apiserver.TestForgottenMovesAreReplayedUnderTheirDates`, `settlement.TestAReplayedMoveGoesByItsFirstDate`). The rest of this page is from before that.

*Then:* Fixed.

- **Found by** a tester of the operator's tools, on five real nodes.
- **Symptom.** After a backup a region was added, and 30 homes were moved to it. They gave 211 kJ of 350 in a dip. After a restore, with both steps repeated, all 30 were under their old region, and the statement showed no doubt.
- **Cause.** Every era of the new shard was forgotten, so `byDates` could name no shard, and took the first.
- **Fix.** For an event in a forgotten time, a revision notes the eras by which each shard's homes that never moved have dated it (`Revision.JointEras`). A mover's forgotten era goes to the shard whose homes heard it too, or else to one that had no other homes.
  That is only the likeliest, since a report is dated again when it is resent. So the record still says `region_unknown` ([B1213](B1213-a-change-of-leader-hides-a-forgotten-move.md)).
- **Test.** `settlement.TestHomesThatNeverMovedShowWhoseAForgottenEraWas`. The tester's script passes.
- **Cost.** Settling such an event reads one more page of reports from each shard that has had a move.
- **Attacked.** The control passes. So does the first case after the fix to [B1481](B1481-a-second-restore-books-a-later-move-early.md).
