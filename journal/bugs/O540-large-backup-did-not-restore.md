# O540: a confirmed backup with a large fleet config did not restore

Fixed.

- **Found** by a tester of the operator's tools, with 336 blocks and 170 regions that each sold a product of their own.
- **Symptom.** `backup` said that the file held all that was saved. `restore` called it damaged.
- **Cause.** The reader took only 16 MiB of the manifest, and the writer had no limit.
- **Fix.** The limit is gone, here and in both bridges, so a release's backup that was refused now restores. It guarded nothing: the manifest is read only after a node's signature is checked, and the groups' states beside it are far larger.
  The guard against overwriting a restore ticket had the same limit, and a ticket holds the same config. That limit is gone too. The seal is read before any check, and keeps its own.
- **Not chosen.** A higher limit, or one on the config, would leave some existing backups unreadable.
- **Test.** `TestABackupRestoresHoweverLargeItsFleetConfig`. The bridges' copies of the change have no test of their own.
- **Cost.** None.
