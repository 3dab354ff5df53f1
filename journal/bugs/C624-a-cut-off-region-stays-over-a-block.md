# C624: a cut-off region stayed over a smaller block for more than a lease

Fixed.

- **Found by** a tester of [growth beside an unheard shard](C405-growth-waits-for-a-dead-shard.md), in a drawn run on nine real nodes.
- **Symptom.** Four nodes were cut off, with the majorities of the north's and the east's shards. One block turned the north from `static` to 100 kW of `nordic-ffr`, and 24 s later the next lowered that to 50 kW. After 16 s more, under a lease of 12 s, its homes held 64 to 75 kW. That was in four runs of four, one of them with programs from before C405's fix. Without the cut they held 50.5 kW.
- **Cause.** The planner cut no battery while that would leave the floor under the target. A plan joins the floor only once it is acknowledged. Here [hardly any was](C850-homes-are-sent-to-gateways-that-are-down.md), so the floor stayed near zero, and each battery was renewed at its old share.
  The change of product played no part. A fleet with switched loads hid it, since they are cut whatever the floor is.
- **Fix.** In `decision.spare`, a battery is spared only as far as all plans fit within 105% of the target. `waitsItsTurn` had the same mistake, for a home that withdraws a large share, and now has such a bound too.
- **Tests.** Without the fix, `shard.TestPlansFitASmallerShareThoughFewAreAcknowledged` has 198%, and `TestWithdrawnPlansFitASmallerShareThoughFewAreAcknowledged` 203%.
- **Run again.** On nine real nodes, with batteries alone, plans of 93 kW were valid a lease into the block of 50 kW. With this fix, and without C850's, there were at most 52.45 kW.
- **Cost.** Where acknowledgements are lost, the reported reserve can be lower just after a share shrinks.
- **What failed.** C850's fix alone made the real run pass, but only by bringing the acknowledgements back.
- **Attacked** by reading only. Nothing was found.
