# O575: a restore gives out a number that a forgotten loss had skipped to

Fixed.

- **Found by.** A tester of the fixes to restores and losses, on real processes.
- **Symptom.** After a backup, a loss was accepted and a region was added, as shard 1002. The backup was restored, and a new region got 1002 too. The first region's homes were then refused.
- **Cause.** As in what is left of [O401](O401-split-takes-a-forgotten-shards-number.md): the loss and the restore skip from the same number, by the same amount.
- **Fix.** A number may still be given twice, but that no longer locks a home out. A held id whose shard is another region's is enrolled in a shard of its own region, with a route, as if it had moved there.
  That takes the authority, and a number that a restore or a loss can have forgotten (`Topology.FirstDoubted`). Its reports from the forgotten time count for its own region.
- **Not chosen.** Numbers that go by the time, or by chance. An id has 16 bits for them, so they would only make a clash rare, and the topology has a row for each. Nor would they help [O700](O700-a-mover-gives-its-shard-to-another-region.md).
  To enrol the home in the other region and move it would pay that region for the forgotten time.
- **Tests.** `apiserver.TestAHomeKeepsItsCredentialThoughARestoreRepeatsAForgottenLosssNumber` and `TestHomesAreServedAndPaidInTheirRegionThoughTheirShardWasGivenToAnother`.
- **Cost.** Such homes count among the 100,000 that can be moved. Beyond that they need new credentials.
