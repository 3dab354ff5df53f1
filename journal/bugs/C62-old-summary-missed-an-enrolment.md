# A share was lowered on an old summary, and left fallbacks at the whole of it

- **Status.** Mended.
- **Found by** a tester of the fix of [C30](C30-enrolment-races-a-smaller-contract.md), on seven real processes.
- **Symptom.** 400 batteries were enrolled, and three nodes of their shard were killed at once. Three seconds later the region was cut to a tenth. The change was made, though not confirmed. With the nodes back, the fallbacks were 100% of the share, for good. If the nodes were killed 5 s later, it was refused.
- **Cause.** A shard that nobody reaches is judged by its last known summary, which can be from before an enrolment.
- **Fix.** Each name is claimed in the fleet group before its device is enrolled. If the summaries count fewer devices than the region has names, and one of them is old, the region's least share is not lowered. The 503 says so.
- **Test.** `apiserver.TestAShareFallsInAnOutageOnlyIfAllItsFallbacksAreKnown`. Its late enrolment failed in four runs of four without the fix. Its other case shows that a share can still fall in an outage, also after a revocation.
- **Run again.** The script showed the bug twice in two before, and is refused twice in two now.
- **Cost.** One more call, and one more number in a shard's summary. A region with a name whose enrolment never finished cannot have its least share lowered while one of its shards is away.
- **Not shown, by reading.** A shard that comes back gets no limit until its leader has the new fleet config. An enrolment in that moment would keep only to the old share. And until names are claimed again after a loss, there may be too few of them to show an old summary.
- **Attacked.** Once, on seven real processes, for a share that cannot be lowered. It was lowered within 0.6 s after repeated, refused and dry-run enrolments, after revocations, beside a stream of enrolments, and with one or two nodes dead.
  With the shard away it was set, though not confirmed, also after an enrolment had failed in that outage. Nothing was found. The first case was not run again.
