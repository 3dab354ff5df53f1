# Settling a long droop event took 7 GB

- **Status.** Mended in part: see [what is still open](#still-open).
- **Found by** the review of 4872d94.
- **Symptom.** A node has 4 GB.
- **Cause.** Every point of three shards' reports was in memory at once.
- **Fix.** A shard is read a slice of its devices at a time, of up to 96 MB. What the whole shard says of a recording's clock is counted first, and each slice is then folded and dropped. An ordinary event is one slice, and is read once as before.
- **Tests.** `settler.TestSettlingALongEventFitsInANodesMemory`, at the long depth, is the review's case. `TestAShardIsHeldASliceAtATime` and `TestAStatementIsTheSameHoweverItIsSliced` are quick.
- **Run again.** One statement of 250,000 homes and 14 minutes took 870 MB, and 49 s on a busy machine.
- **Cost.** The archive is read again for each slice. While homes are still responding each page waits a second, so a draft of such an event can time out until it is over. A query between nodes gains two fields.
- **Attacked.** By reading the slicing, and by the review's test and its guard, which pass. Nothing was found. A long event was not settled on real processes.

## Still open

A long event's draft can time out until the event is over. It could be made in the background. No test is marked for it yet.
