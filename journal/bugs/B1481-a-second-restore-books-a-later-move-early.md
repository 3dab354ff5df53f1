# B1481: after a second restore, a move that followed the dip is booked before it

Fixed. A move is replayed from the audit log under its first date, and the guess by eras is gone, with its tests: see [the annals](../annals.md). With no date the record says `region_unknown`, unless its plan names the product (`apiserver.TestForgottenMovesAreReplayedUnderTheirDates`, `settlement.TestAReplayedMoveGoesByItsFirstDate`). The rest of this page is from before that.

*Then:* Fixed, as far as can be known: such a record has its likeliest region, and says that it is in doubt.

- **Found by** a tester of [B1213](B1213-a-change-of-leader-hides-a-forgotten-move.md)'s fix, on five real nodes, in four runs of four.
- **Symptom.** Twelve homes were moved after a dip. A backup from before it was restored, and the move was repeated. Both steps were then taken again.
  The twelve were booked in the new region, with no caveat, and the statement closed. After the first restore alone they were right. The last release's restore, followed by the upgrade, did the same as two restores.
- **Cause.** A home dates a resent report again by each shard that it then hears. `byDates` took every date but the last for one that was heard before the report was first sent. The first restore's dates were no longer the last.
- **Fix.** A date allows for the drift between its hearing and the crossing, so the most precise was likely heard at the crossing. If that is another shard's, or a forgotten one's, the record says `region_unknown`.
  The more precise date also chooses the region, if it is over twice as precise.
- **What failed.** At first any more precise date chose the region. On overloaded machines that put one home in twelve under its old region, where it had moved only 20 s before the dip.
- **Test.** `settlement.TestADateFromAnEarlierRestoreDoesNotShowThatAHomeHadMoved`. On real nodes the twelve are now in the right region, after two restores and after the upgrade.
- **Cost.** A home that was moved just before the dip, and had slow replies, can be said to be in doubt. On overloaded machines, up to one record in a run was then in the wrong region, with the caveat.
  A report keeps six dates, so after several resends the one that tells may be gone.
- **Attacked.** The first case passes on real nodes: after each restore, all 24 movers were in the right region, with the caveat. No other case was played.
