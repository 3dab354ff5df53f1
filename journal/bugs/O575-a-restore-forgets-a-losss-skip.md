# O575: a restore gives out a number that a forgotten loss had skipped to

Open.

- **Found by.** A tester of the fixes to restores and losses, on real processes.
- **Symptom.** After a backup, a loss was accepted and a region was added, as shard 1002. The backup was restored, and a new region got 1002 too. The first region's homes were then refused.
- **Cause.** As in what is left of [O401](O401-split-takes-a-forgotten-shards-number.md): the loss and the restore skip from the same number, by the same amount.
- **Not tried.** A longer skip for a restore than for a loss would mend this case, but not two restores of one backup. Both need numbers that go by the time, and so a topology without a row for each.
- **Meanwhile.** Bring forgotten regions back with `--shard` before adding any other.
- **Test.** `apiserver.TestANewShardTakesNoNumberThatWasGivenAfterAForgottenLoss`.
