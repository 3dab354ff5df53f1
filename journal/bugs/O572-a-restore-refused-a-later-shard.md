# O572: a restore refused a shard from after two losses

Fixed.

- **Found by.** A tester of the fixes to restores and losses, on real processes.
- **Symptom.** After a backup, two losses were accepted and a region was added, as shard 2002. The restored cluster said that it "cannot have had" that shard, so each of its homes needed a new credential.
- **Cause.** [O401](O401-split-takes-a-forgotten-shards-number.md)'s fix skips 1,000 numbers at each loss or restore, and allowed for only one forgotten skip.
- **Fix.** It allows for ten. With no bound, a mistyped number could add 65,000 rows to the topology, for good.
- **Test.** `apiserver.TestAShardComesBackThoughSeveralLossesLieBetweenItAndTheBackup`.
