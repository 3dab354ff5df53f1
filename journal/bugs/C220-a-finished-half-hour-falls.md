# A finished half hour's availability fell when the nodes' clocks were ahead of the meter's

- **Status.** Narrowed, and open. The change has not been attacked.
- **Found by** a tester of the fix of [C210](C210-availability-fell-an-hour-after-a-missed-block.md), by reading, and shown by a test. It was not run on real nodes.
- **Symptom.** The nodes were 0.1 s ahead. A half hour's lowest floor was rightly answered as 1,000 W. Ten minutes after its end the floor fell to 100 W, and so did that answer. Its mean fell by 0.005%.
- **Cause.** Spans end at the cluster's half hours. So the first 0.1 s of the next span truly lay in this half hour, and counted at that whole span's lowest floor.
- **Fix.** A span also keeps the lowest floor of its first second, and a part that lies within that second counts at that.
- **Tests.** `shard.TestAFinishedHalfHourDoesNotFallWhenTheNodesAreSlightlyAheadOfTheMeter` fails without it. `shard.TestAFallJustBeforeTheEndOfAHalfHourCountsThoughTheNodesAreAhead` guards the lower bound.
  `shard.TestAFinishedHalfHourDoesNotFallWhenTheNodesAreSecondsAheadOfTheMeter` is expected to fail.
- **What is left.** With the nodes over a second ahead, the answer falls as before, during the next half hour. By reading, it can also fall within a second of the half hour's end. Every answer is still a lower bound.
- **Cost.** The snapshot changed, by up to 5 bytes for each span.
- **What failed.** The fix above does not cure it for every offset. That needs each new low of a span with its time, which has no small bound. It was not tried.
