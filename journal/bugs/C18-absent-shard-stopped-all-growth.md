# One shard with no majority kept every other region from growing

- **Status.** Mended.
- **Found by.** A tester of changes of contract.
- **Symptom.** A block raised only the north, from 0.6 to 0.8 MW, while the east's shard had no majority. The north stayed at 75% for the whole block.
- **Cause.** Every change waited to hear that every shard had shrunk, even one that had nothing to give up.
- **Fix.** A change does not wait for a region whose share and cover have not fallen since the last change finished, if the product and the epoch stay the same (`Rollout.takesNothingFrom`). Its loans are in its lenders' accounts.
- **Tests.** `fleet.TestAChangeWaitsOnlyForShardsThatMustGiveSomethingUp` and `virtual.TestAShareGrowsWhileAnotherRegionsShardIsAway` fail without the fix. `fleet.TestNoMixOfOrdersExceedsAContractThatWasSold` passes 3,000 cases with it.
- **Run again.** The virtual test is that case, with a smaller fleet. It was not run again on real processes.
- **Cost.** None known. Growth still waits for an absent shard that must shrink or change its product, as promise 5 demands.
- **Attacked.** On ten real node processes, a block raised one region while the other two shards had no majority. It had its larger share within a lease, and every promise was kept. By reading, an absent shard that lends or borrows, or whose change is undone, is still counted or waited for.
