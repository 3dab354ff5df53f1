# A finished half hour's availability fell when the nodes' clocks were ahead of the meter's

- **Status.** Fixed by [the record of availability](../availability-record.md), which keeps each answer, and takes each half hour within a minute of its end. The rest of this page is from before the record.
- **Found by** a tester of the fix of [C210](C210-availability-fell-an-hour-after-a-missed-block.md), by reading, and shown by a test. It was not run on real nodes.
- **Symptom.** The nodes were 0.1 s ahead. A half hour's lowest floor was rightly answered as 1,000 W. Ten minutes after its end the floor fell to 100 W, and so did that answer. Its mean fell by 0.005%.
- **Cause.** Spans end at the cluster's half hours. So the first 0.1 s of the next span truly lay in this half hour, and counted at that whole span's lowest floor.
- **Fix.** A span also keeps the lowest floors of its first 1, 2, 4 … 64 s, and a part counts at that of the shortest which holds it. At first it kept only that of its first second.
- **Tests.** `availability.TestAFinishedHalfHourDoesNotFallWhenTheNodesAreSlightlyAheadOfTheMeter` fails without it. `availability.TestAFallJustBeforeTheEndOfAHalfHourCountsThoughTheNodesAreAhead` guards the lower bound.
  `availability.TestAFinishedHalfHourDoesNotFallWhenTheNodesAreSecondsAheadOfTheMeter` fails with the first second alone, and `availability.TestAHalfHourIsNeverOverstatedHoweverFarTheNodesAreAhead` tries offsets up to 70 s.
  `availability.TestAFinishedHalfHourDoesNotFallWhenTheNodesAreMinutesAheadOfTheMeter` was expected to fail. It now reads through the record, and passes.
- **What is left.** With the nodes over 64 s ahead, the answer falls as before, during the next half hour. By reading, with less it can still fall just after the half hour's end, for a second or as long as the clocks differ.
  Also by reading, the mean can fall later, by at most the part of it that those seconds make up. Every answer is still a lower bound.
- **Cost.** The snapshot changed, by 7 to 35 bytes for each span.
- **What failed.** Neither change cures it for every offset. That needs each new low of a span with its time, which has no small bound: a shard does not know the offset, so any moment of a span may prove to be the end of a half hour.

The newest change here, made after 5a52152, has not been attacked. It was not run again on real processes.
