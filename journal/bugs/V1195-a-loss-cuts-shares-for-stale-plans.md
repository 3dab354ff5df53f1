# V1195: after an accepted loss, a shard cut shares for plans that were out of date

Fixed.

- **Found by** `TestGivenUpSchedules/20`, under order 1.
- **Symptom.** Two seconds after the loss was accepted, a car that still offered 7.4 kW lost its share of a region of 35 kW. The region had about 78% for the 63 s of relearning. That was reported.
- **Cause.** The shard goes back to an earlier state, whose plans are for other homes than now hold them. Until every home was heard, both sets counted as planned, so the planner took the region for overfull and cut. It may raise no share until it has relearnt. A restore from a backup did the same.
- **Fix.** After `Ledger.Forget`, a home's plans stay in the ceiling, but count as planned only once it has been heard. While no share may rise, none is cut merely to even out the duty. And once the homes that were heard pass 105%, the next ones take the whole cut.
- **What failed.** An earlier draft let a home keep its share while the floor was under 105%. But a renewal is in no floor until it is acknowledged, so homes that came together were renewed at 120 to 124%.
- **Tests.** `shard.TestAnAcceptedLossCutsNoShareForPlansThatAreOutOfDate` fell to 94.8% without the fix. `TestARelearningShardRenewsNoMoreThanItsCeiling` fails with that draft, and gave 105.1% with no change at all. `TestGivenUpSchedules/20` has no mark.
- **Cost.** One flag in each account. After a restore, the planned power that is shown starts from nothing.
- **What is left** is K65: a home that withdraws its offer is not replaced until the shard has relearnt. That alone caused the rest of this bug's first test's failures. It is kept, marked as K65, as `TestARegionStaysWholeWhileItRelearnsAfterAnAcceptedLoss`.

Attacked: on real processes, with restores and accepted losses under both products, after a forgotten doubling of the share, and with a third of the homes silent. In calm the plans fitted 105% of the curve within a lease. In a dip they did not, for an older reason: [C1461](C1461-a-relearning-shard-renewed-responders-over-a-smaller-share.md).
