# C500: on slow disks, nobody covered for a cut-off region

Fixed.

- **Found by** a tester of the core, on real nodes.
- **Symptom.** With disks at 1.8 s a sync, a region was cut off. The others had cover for all of it, but the fleet stayed at 87%.
- **Cause.** Another shard's spare cover counted only while its summary was under 2 s old. That age runs from before the entry's commit, so every summary was stale as it arrived. The same limit threw away its evidence of calm.
- **Fix.** Both count until the shard has missed four summaries at its own pace, which is 2 s to 10 s. Evidence of calm carries its true age, and a loan is safe at any age.
- **Test.** `shardserver.TestAShardOnSlowDisksOffersCoverAndCalmUntilItStopsCommitting` fails without the fix.
- **Cost.** A slow shard that dies can be lent budget for up to 10 s, which is of no use until it is back.
- **What failed.** Mending only the cover gave 88%. Without evidence of calm, the silent homes' plans never left the ceiling, so there was nothing to lend.
- **Attacked.** On real nodes with syncs of 2 s, a dip of 50 s began just before a cut-off region's last leases ended. By the published loans, its share was not taken meanwhile. One run.
