# N1029: a new shard crashed the nodes while a share was shrinking

Fixed, by 4bed8c47.

- **Found by** a tester of the clients and connectors, on real processes, at 1b2866d4.
- **Symptom.** With no fault, a share was lowered or a region disarmed, and a region was added before that change had ended. Three nodes panicked in turn, which left no quorum. An enrolment that split a shard did the same. With the share lowered in a dip, and dead nodes restarted every 2 s, there were 63 panics in 90 s. If the change ended first there were none.
- **Cause.** A spare shard is in no region. Under `onlyShrinks`, `AssignmentAt` gave `partOf` the zero region, and that divided by its number of shards. So each leader of the spare died.
- **Fix and cost.** `partOf` gives a shard that is not in the region nothing, for every caller. It costs nothing.
- **Test.** `fleet.TestASpareShardIsAskedForNothingWhileTheContractChanges`.
- **Run again.** After that commit, the same steps on real processes did not show it.
