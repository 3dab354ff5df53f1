# B1347: a forgotten block counts as unsold from the restore until it is booked again

Fixed.

- **Found by** a tester of the operator's tools, on five real nodes at 1a9a2174, in two runs of two.
- **Symptom.** A block of 50 kW was booked after a backup, over a standing 20 kW. The backup was restored while it ran, and a dip followed. The same standing contract was set, the block was booked again, and the time until the restore was declared.
  The statement then closed against 20 kW, with a pay factor of 1. With the block in the backup it had 50 kW, and a factor of 0. Declaring the block up to its new booking should mend it, but nothing asks for that.
- **Cause.** `State.confirmSchedule` takes an unchanged standing contract to vouch for all since the restore, blocks included. The booking comes after that, so `doubtUntilNow` does nothing, and `Sales.history` counts the block only from then.
- **Fix.** For a week after a forgotten time, a block that is booked after its start counts as forgotten up to that booking. So does a running block of the backup that is changed or dropped (`State.doubtBlocks`). That time is *assumed* until it is declared.
- **Tests.** `fleet.TestARunningBlockThatIsChangedAfterAGapIsOnlyAssumedUntilThen` and `TestABlockThatHasEndedBeforeItIsBookedAgainIsOnlyAssumed`. The first case passes.
- **Cost.** In that week, a block that is simply booked late needs a declaration too. Nothing is doubted until the block is booked again.
- **Attacked** on five real nodes. The first case is refused until it is declared, and its control closes. By the guide, a statement closed against 50 kW whether the block was running, had ended, or was in the backup. Both tests fail without the fix.
