# O2: a restore knew nothing of a longer lease

- **Status.** Mended in part. Found by the review of 4872d94.
- **Symptom.** The lease was lengthened after the backup, and some homes were cut off with such plans. The restored cluster gave their watts to others, and 133 to 143% of the contract was in force.
- **Cause.** A restored shard learnt for the backup's lease.
- **Fix.** It asks the homes that it can hear, which had the same terms (`shard/inquiry.go`). It goes on learning until half of its homes have been heard. If a tenth of those name a longer lease, it learns until that has ended. Neither wait passes an hour, which is the longest lease.
- **Test.** `virtual.TestARestoreAllowsForALeaseThatWasLengthenedAfterTheBackup` fails in all three cases with the fix taken out.
- **Run again.** The review's three tests pass.
- **Cost.** If over half of a shard's homes are silent after a restore, no share is raised anywhere for up to an hour. A tenth of the homes that are heard can, by lying, do the same.
- **Still open.** The homes that are heard may have nothing to tell: the lease was shortened again, or their own long plans have run out, while the others stayed cut off.
  `shard.TestARestoreAllowsForALeaseThatWasLengthenedAndShortenedAgain` is expected to fail.
- **What failed.** Always learning for an hour passes that test. But no share is raised meanwhile, so after any outage longer than a lease the fleet would have only its fallbacks for an hour more. It also breaks `TestARestoredShardRelearnsItsPlans` and two other tests.
  Nothing in between can be sure: the shard has the same backup and hears the same requests, whether or not the silent homes hold long plans.
- **Attacked.** By reading, and by the review's tests. Nothing new was found. No lease was lengthened on real processes.
