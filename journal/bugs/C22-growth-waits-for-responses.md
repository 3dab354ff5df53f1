# A share grew late, because another region's responses held the room

- **Status.** **Open.** We see no fix that keeps promise 5.
- **Found by.** A tester of the core, in [random runs](C21-droop-beside-static-loads.md#the-testers-random-runs) on real processes.
- **Symptom.** One share shrank and another grew, in or just after a dip. When the change's lease was over, the growing region had 78 to 91% of its new share, for up to 10 s. In virtual time it is 82% with a lease of 12 s, and 81% with the default lease and a dip of two minutes. It keeps all of its old share.
- **Cause.** The shrinking region's responses run on, so others grow only by [all but their excess](../contract-changes.md). The checker excuses that in `waits_count`, but promise 15 has no such exception.
- **Tests.** `virtual.TestAShareGrowsWithinALeaseThoughAnotherShrankInADip` is expected to fail.
- **What failed.** With the excess left out of `Rollout.room`, the region was whole in 1 s. But the fleet then had 301.6 kW in force, where promise 5 allows 294 kW.
- **What is left.** No server can end a response, and promise 5 counts it until its load is back. Those loads are still off, so the fleet as a whole is not short of them.
