# C922: a dead shard's block of tomorrow stops plain changes to other regions today

Open.

- **Found by** a tester of [C623](C623-a-cut-off-shard-misses-a-sale.md)'s fix, on nine real nodes. That fix brought it, and its page names it as a cost.
- **Symptom.** Three regions sold `static`, and the east had one hour of `nordic-ffr` booked for the next day. Its shard lost its majority. To lower the south from 150 to 60 kW was refused, and so was a block of 180 kW there for the next 15 minutes. Both were taken without the east's block, and by the programs from before that fix.
  `disarm`, `arm` and a larger standing share worked. Nothing is lost or misreported, but it brings back [C411](C411-a-block-waits-for-a-dead-shard.md) for any fleet that books products by the hour.
- **Cause.** A block's end is a turn too, back to the standing product. `narrowing.at` counts the most that others have had of that at any time before, since `mostSoldUntil` does. No plan or response lasts that long.
- **Test.** `fleet.TestASmallerShareDoesNotWaitForATurnThatIsDaysAway` is marked.
- **Not tried.** Count only what was sold within the longest lease, response and hand-back before the turn. That needs a proof that the bound holds for every product.
