# B402 = O403: a home that is disowned after a move keeps its capacity pay

Fixed. For a move under format 2 no record says when the home left, so the half hours and hours that may have lost too much say that they are estimated.

- **Found by** a tester of the books, and one of the operator's tools.
- **Symptom.** 30 homes were moved and then disowned. All stayed in `homes.csv`, and availability was not corrected. Homes that had not moved got nothing.
- **Cause.** `Server.revoke` ordered only the home's present shard.
- **Fix.** The same command names it, as `Former`, to every shard on its route. A shard now notes each departure, and takes the home off for just its visits. Revoking it there would also have taken it off for the time after it left.
- **Tests.** `apiserver.TestAHomeThatIsDisownedAfterAMoveIsNotPaidInItsOldRegion` and `TestDisowningAMoverTakesOffOnlyTheTimeForWhichItWasThere`.
- **Cost.** A disowning waits for each of those shards. Format 2 noted no time of departure, so for a move from before the upgrade more may be taken off: to the end of that half hour in its first shard, and up to the disowning in any other. The figure is still a lower bound.
- **Attacked.** On real processes, 40 homes were disowned before, during and just after their move. None kept any pay, and every move ended.
- **Tests of that.** `shard.TestDisowningAHomeThatMovedBeforeTheUpgradeIsSaidToBeEstimated` and `cli.TestPayAndAvailabilitySayWhatIsEstimatedOrUnknown`. It is worked out when a half hour is read, so it also covers what was disowned under format 3.
