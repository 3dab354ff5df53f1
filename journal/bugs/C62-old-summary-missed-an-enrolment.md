# A share was lowered on an old summary, and left fallbacks at the whole of it

- **Status.** Mended.
- **Found by** a tester of the fix of [C30](C30-enrolment-races-a-smaller-contract.md), on seven real processes.
- **Symptom.** 400 batteries were enrolled, and three nodes of their shard were killed at once. Three seconds later the region was cut to a tenth. The change was made, though not confirmed. With the nodes back, the fallbacks were 100% of the share, for good. If the nodes were killed 5 s later, it was refused.
- **Cause.** A shard that nobody reaches is judged by its last known summary, which can be from before an enrolment.
- **Fix.** A region's least share is lowered only if each of its shards has committed the new limit on fallbacks, so no old summary is relied on. That came with [C61](C61-smaller-contract-confirmed-unheard.md#the-contract-was-in-force-without-its-confirmation)'s refusal.
- **Test.** `apiserver.TestAShareDoesNotFallWhileItsShardIsAway`. Its late enrolment failed in four runs of four before the first fix.
- **Run again.** The script showed the bug twice in two before, and was refused twice in two with the first fix. It was not run with the second.
- **Cost.** As for C61.
- **What failed.** The first fix let a share fall in an outage if the last summaries counted as many devices as the region had names. By reading, that left two gaps: a shard that came back had no limit until its leader had the new fleet config,
  and after a loss there could be too few names. Both needed a share that fell while its shard was away.
- **Attacked.** The first fix, once, on seven real processes, for a share that cannot be lowered. It was lowered within 0.6 s after repeated, refused and dry-run enrolments, after revocations, beside a stream of enrolments, and with one or two nodes dead.
  With the shard away it was set, though not confirmed, also after an enrolment had failed in that outage. Nothing was found. The first case was not run again.
- **Attacked.** The second fix, by another, three times on seven real processes, with three of the shard's nodes killed just after 400 enrolments. A tenth of the share was refused by every node that was asked, also after the nodes were back, and a larger share was set.
  Each had heard of the enrolment, so no old summary was met. But a share that had room for all the fallbacks was refused too, twice in two, for the shard's absence alone. Nothing was found.
