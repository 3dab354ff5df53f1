# O120: a backup from just after an accepted loss was not treated as a restore

- **Status.** Mended.
- **Found by** a tester of the operator's tools, on real processes, at 46d38d0.
- **Symptom.** A backup was taken while the fleet relearnt its plans after an accepted loss. The lease then went from 12 s to 5 minutes, with a third of the homes away. After a restore only that third was heard, shares were raised, and a dip got 181% of the contract.
- **Cause.** A shard guessed why an epoch had begun: with a hold it was a loss, and without one a restore. The backup still had the hold, so the shard did not wait for half of its homes ([O2](O2-lease-lengthened-after-the-backup.md)).
- **Fix.** The fleet config and each assignment name the epoch of the last restore or recovery. A shard that sees that change knows that it was restored, whatever else has happened.
- **Test.** `shard.TestARestoreOfABackupFromJustAfterALossWaitsForHalfOfTheHomes` fails without it.
- **Run again.** The tester's script: 101%.
- **Cost.** A new field in the fleet config, and in a shard's entries, snapshots and summaries.
- **Attacked.** Only by reading the change, briefly. Nothing was found.
