# V1195: after an accepted loss, a shard cuts shares for plans that are out of date

Open, after an attempt.

- **Found by** `TestGivenUpSchedules/20`, under order 1.
- **Symptom.** Two seconds after the loss was accepted, a car that still offered 7.4 kW lost its share of a region of 35 kW. The region had about 78% for the 63 s of relearning. That was reported.
- **Cause.** The shard goes back to an earlier state, whose plans are for other homes than now hold them. Until every home is heard, both sets count as planned, so the planner takes the region for overfull and cuts. It may raise no share until it has relearnt. We inferred this from the history, and from what the cure changes.
- **Tried.** While relearning, a home kept its share unless the floor of the homes heard so far would pass 105%. That schedule then passed, and so did 58 other runs of losses and restores. But the test below still fell under 97% in four seeds of eight, to 88% at worst, where it had in five, to 82%. We did not trace the rest.
- **Test.** `shard.TestAnAcceptedLossCutsNoShareForPlansThatAreOutOfDate` is marked.

`TestGivenUpSchedules/20` is expected to fail under order 1. The variant [`stale-plans`](../../experiments/variants/stale-plans.patch) passes it, but not the marked test of the shard.
