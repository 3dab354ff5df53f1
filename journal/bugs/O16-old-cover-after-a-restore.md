# O16: after a restore, a region shows an old cover as its loan

- **Status.** Fixed. While a region relearns its plans, its loans are published as unknown. See [forgotten time](../forgotten-time.md). The rest of this page is from before that.
- **Background.** The first fix mended only a share that was lowered before the backup. The review of 4872d94 saw it in 19 random restores. It came again in 5 of some 35.
- **Found by** the review of 4872d94, as a symptom, which was traced while O2 was being mended.
- **Symptom.** A share is lowered shortly before the backup, or just after the restore. `borrowed_w` is then the old contract's cover until the shards have relearnt their plans, though the change was confirmed over a lease ago. In those runs no plans were over their limit.
- **Cause.** A region that is learning publishes the most that it can be covering, and a change of contract cannot finish while any shard is learning.
- **Fix.** A shard that forgets its loans keeps the most that they can be: what it had borrowed, or the cover of the assignment that it had. The region publishes their sum, or the new cover if that is more.
  If a shard is not heard, or may have missed an assignment, the region publishes the old cover as before.
- **Test.** `virtual.TestARestorePublishesNoCoverOfAContractThatHasEnded` was the expected failure, and passes unchanged.
- **Cost.** A new field in a shard's snapshot and summary. The random restores were not run again.
- **The attempt that failed.** A learning region published the cover of the contract that is ordered. The expected failure then passed. But where a dip had begun on a loan of 25 kW, and the share was lowered in it, the restored cluster published 15 kW.
  That broke promise 5: 129,125 W were in force, against a limit of 128,110 W. The change was dropped, and `virtual.TestARestorePublishesALoanThatResponsesStillHold` keeps that case.
- **Left at the time.** If the share is lowered after the restore, the old cover held for all of the forgotten time. `TestARestorePublishesNoCoverOfAContractThatEndsAsItLearns` was expected to fail.
- **Why that part cannot be mended while the region is silent.** Take two histories with one backup. In the first the region borrows nothing. In the second it borrows its whole cover after the backup, and a local dip starts responses on that loan, which run for the sustain time.
  In both its homes are then cut off, the cluster is restored, and the share is lowered. The cluster sees the same in both. Any figure under the old cover understates the second, and any over the new cover overstates the first, so it gives the one that is safe.
  Once homes say that the grid is calm, the shard stops learning, and the figure falls. It could fall sooner in a shard that is calm but waits for half of its homes, as in the test. That was not tried.
- **The proof, checked** by a tester of this fix, by reading only. It holds while the region is silent. It also covers the shard that is calm but waits for half of its homes: the silent ones may hold plans on the old cover, under a lease that was
  lengthened after the backup ([O2](O2-lease-lengthened-after-the-backup.md)). So it would not be safe to lower the figure there, unless the envelope forbids a longer lease. No cure was seen.
- **Attacked.** By reading only: shards that are not heard, that missed an assignment, or that lose entries twice. Each gives the old cover or the larger figure. Nothing was found.
