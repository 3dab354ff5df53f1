# B1003: a loss in one shard misdates moves and revocations

Fixed. The fleet config lists the latest revocations, and a leader keeps those homes from a shard that lacks them: see [the annals](../annals.md). The test is now `apiserver.TestAHomeWhoseRevocationWasLostGetsNoPlan`, with the fleet group away. The rest of this page is from before that.

*Then:* Fixed in the books. Open in the seconds before the repeats come: the shard still answers a revoked home, and reads.

- **Found by** a tester of the cluster and the reserve, on nine real nodes at 1b2866d4.
- **Symptom.** Six homes were moved to coast, and four of its own were revoked, before a dip. Coast's shard then lost that time. A new revision booked all six under north. All four revoked homes, which had gone on following their fallbacks, had their reports saved, and 444 J was paid. With nothing forgotten, neither happened.
  In a run with random faults, one list of devices just after such a loss had tags older than confirmed ones.
- **Cause.** `Shard.adopt` and `revoke` give a repeated order the present time, and not that at which it first took effect. And the shard serves check-ins and reads before its lost orders have been repeated.
- **Fix.** The fleet group keeps with each order the time of its first receipt. A shard dates a repeated move or revocation by that, within the gap. A device so revoked has no record in a later event, even if its report was saved before the repeat.
- **Tests.** `fleet.TestARepeatedOrderSaysWhenItWasFirstObeyed`, `shard.TestARepeatedMoveKeepsItsDate` and `TestARepeatedRevocationKeepsItsDate`. The tester's script passes.
- **Cost.** Eight bytes for each kept order. The date is read by the shard's present era, so it is out by any step of cluster time since the order. Orders from before the upgrade have no date.
- **What is left.** The shard cannot know whose revocations it has lost. It would have to answer no home until the fleet group has repeated all, and so let every lease lapse if that group is away.
  That was tried: a shard granted nothing until the epoch for its loss had begun. The marked test passed. But with the fleet group away for two leases, a region of 100 homes fell to 0% of its share, where it otherwise kept 77%.
  The revoked home would still have followed its fallback, and still been answered between the epoch and the repeat. So the change was dropped.
  No share is raised meanwhile. `shard.TestAHomeWhoseRevocationWasLostGetsNoPlan` is marked.
