# B1340: a raise that is repeated after a repeated move is ignored

Fixed. A move is replayed from the audit log under its first date, and the guess by eras is gone, with its tests: see [the annals](../annals.md). With no date the record says `region_unknown`, unless its plan names the product (`apiserver.TestForgottenMovesAreReplayedUnderTheirDates`, `settlement.TestAReplayedMoveGoesByItsFirstDate`). The rest of this page is from before that.

*Then:* Fixed.

- **Found by** a tester of the operator's tools, on five real nodes.
- **Symptom.** After a backup, 30 homes were moved, were rated higher, and answered a dip. After a restore both steps were repeated. The statement had 380 kJ for 563, 18 records were `capped`, and the pay factor fell from 1 to 0.
- **Cause.** `recallMoves` dated the move before the event, but left the visit marked as surely later. So the rating came from the old shard alone, and the raise was in the new one.
- **Fix.** A visit that began before the event, or may have, lends its rating.
- **Test.** `settlement.TestAMoverHasTheRatingOfTheShardThatARepeatedMoveMayHaveTakenItTo`. The tester's script passes.
- **Cost.** A home whose region is in doubt is capped at the higher of its ratings.
- **Attacked.** The control passes. So does the first case after the fix to [B1481](B1481-a-second-restore-books-a-later-move-early.md).
