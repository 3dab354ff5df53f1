# O1041: a move that a restore forgot costs two regions their pay

Fixed. A move is replayed from the audit log under its first date, and the guess by eras is gone, with its tests: see [the annals](../annals.md). With no date the record says `region_unknown`, unless its plan names the product (`apiserver.TestForgottenMovesAreReplayedUnderTheirDates`, `settlement.TestAReplayedMoveGoesByItsFirstDate`). The rest of this page is from before that.

*Then:* Fixed. Where nothing shows a home's region, its record says so.

- **Found by** a tester of the operator's tools, on five real nodes, in two runs of two.
- **Symptom.** After a backup, 40 homes were moved from a region of `static` to one of `droop`. A dip then had a pay factor of 1 in both. The backup was restored, the sale declared, the move repeated and the recording imported, as the guides say.
  The statement had the same energy, but the movers' records were under their old region, and both factors were 0. It closed with no question. With a backup from after the move, both stayed 1.
- **Cause.** `Shard.adopt` dates a repeated move by the time of the repeat, and `ownerOf` and `Movers.Post` believe that. An enrolment, a revocation or a raise that follows a gap is taken as perhaps repeated, but a move is not. No command can state its first time.
- **Fix.** A move that follows a gap may repeat a forgotten one, and for an event in that gap the home's report decides (`settlement/recall.go`). A report is dated by the eras of the shards that the home has heard, in order, so the last from before the gap's end names its shard.
  If that era is forgotten too, the plan's curve names it, where the regions sold different products. If neither tells, the power counts in `estimated_w` where that changes a score. Over 2% of the peak, there is no pay factor, and closing needs a reason.
- **What failed.** The first try took any era that began before the gap as proof. But an era outlasts a restore if the same machine leads again, and a resent report is dated again by it: 23 to 35 of 40 records stayed wrong. Such a date is told apart by its place in the order, and by its uncertainty, which has the drift since the crossing.
- **Tests.** `settlement.TestAReportSaysWhetherAMoveRepeatsAForgottenOne` and `TestOnlyADateThatWasHeardInTheGapShowsAForgottenMove`. The tester's script and its control pass.
- **Cost.** The move must be made again before the event is settled. A home with no report stays under its old region, and so can the energy of one whose eras are forgotten, if both regions sold one product. Nothing that the cluster still has says where such a home was, so its record says `region_unknown` (`settlement.TestARecordSaysIfAForgottenMoveHidesItsRegion`).
- **Attacked,** on five real nodes with one product, and a restore 20 s after the dip. A move that was new after the restore left all 40 records in their old region, in two runs of two.
  With a repeated one, 39 of 40 were right, in two runs of two. That was not traced. So soon after a dip, drift does not tell a late date from an early one, and the more precise is taken.
- **Attacked again,** with three regions, and homes that moved before the dip, after it, out and back, or on to the third. That found [B1212](B1212-a-home-that-goes-back-is-booked-early.md), and all 160 records are right since, with one product and with two. After a change of leader they cannot be known: [B1213](B1213-a-change-of-leader-hides-a-forgotten-move.md).
- **Attacked a third time,** with two restores of one backup: [B1481](B1481-a-second-restore-books-a-later-move-early.md).
