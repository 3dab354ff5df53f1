# B1212: a home that goes back after a restore is booked as if it had gone before

Fixed. A move is replayed from the audit log under its first date, and the guess by eras is gone, with its tests: see [the annals](../annals.md). With no date the record says `region_unknown`, unless its plan names the product (`apiserver.TestForgottenMovesAreReplayedUnderTheirDates`, `settlement.TestAReplayedMoveGoesByItsFirstDate`). The rest of this page is from before that.

*Then:* Fixed. It came with [O1041](O1041-a-forgotten-move-costs-two-regions-their-pay.md)'s fix, and was never released.

- **Found by** a tester of that fix, on five real nodes, in two runs of two.
- **Symptom.** 40 homes were moved from a region of `static` to one of `droop`, and a backup was taken. A dip had a pay factor of 1 in both. The backup was restored 20 s later, and only then were the homes moved back.
  All 40 records went to their first region, and both factors fell to 0. With 100 s more of outage, 3 did, and one factor was 0.92. They stayed right if the homes went on to a third region, and with the code from before that fix.
- **Cause.** A report keeps a date from the home's earlier stay. `byDates` passed over the last date, since so soon after a dip it may have been heard after the restore. It then took the earlier one as proof that the home had gone back.
- **Fix.** Such a date proves nothing. The plan's curve decides, or else the more precise date, and the region is then marked as in doubt.
- **Test.** `settlement.TestADateFromAnEarlierStayDoesNotShowThatAHomeHadGoneBack`. The tester's script passes, in two runs of two.
- **Cost.** With one product, the region of such a home is a guess by its dates' precision.
