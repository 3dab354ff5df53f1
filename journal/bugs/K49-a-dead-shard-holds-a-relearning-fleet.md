# K49: after a restore or a loss, one dead shard keeps every other from raising a share

Open.

- **Found by** the author of [the hold](O121-restored-shards-raised-shares-alone.md), by reading.
- **Symptom.** After a restore, a recovery or an accepted loss, no home's share rises until every shard has relearnt its plans. `status` [names](O150-hold-names-no-shard.md) those that have not.
- **Cause.** The hold is one switch for the whole fleet.
- **What was tried,** on paper, was the bound of [C405](C405-growth-waits-for-a-dead-shard.md). It does not carry over.
  - After a restore, or a loss in the fleet group, the forgotten entries may have given the unheard shard any share. So it has no bound, and going on without it once gave 131% of the contract.
  - After a shard's loss its share is known. But every lender forgets its loans in the new epoch, while the unheard shard may go on renewing what it borrowed.
    The others would first have to be ordered down by its whole cover, and be heard to have shrunk, before the hold could end. That would be safe, and was not built.
  - Or the hold could let each shard raise its plans up to its share less that whole cover. That needs no waiting and cuts no plan, but leaves the shard short by the cover. It was not built either.
- **Test.** `fleet.TestOneDeadShardDoesNotHoldTheOthersAfterALoss` is expected to fail.
