# A backup through a slow node dropped confirmed changes

- **Status.** Mended.
- **Found by** a tester of the operator's tools, on real processes.
- **Symptom.** A token was revoked and a block booked. A backup was then taken through a node whose syncs took 1.5 s. After the restore the token worked, and the block was gone.
- **Cause.** The backup held that node's copy of the fleet config, and a restore puts it in the place of the fleet group's newer one.
- **Fix.** The node catches up with the fleet group's leader after it has copied the groups, and fails the backup if it cannot, unless it hears that no three nodes hold a newer config.
- **Test.** `node.TestABackupHasEveryChangeThatWasConfirmedBeforeIt`, which failed before.
- **Run again.** The tester's script passes.
- **Cost.** A backup can wait 10 s more, and fails if its node is still behind then.
- **What failed.** At first every failure to catch up failed the backup. So none could be taken while the seats' states were disputed, which `TestStatesWithNoMajorityRaiseAnAlarmAndAreKept` showed. Hence the exception.
- **Attacked.** The first case was run again on real processes, with syncs of 1.5 s: the block is kept, and the token stays revoked.
  The exception was attacked later, also on real processes. The first case still passes. With syncs of 6 s and of 30 s the backup fails, as it should, though the command says only that no node answered.
  It is also refused when two of the three nodes that held a revocation are dead and the third is wiped. By reading, the exception does not allow for a holder whose disk is old, but copying the groups needs a quorum just before. No stale backup was got.
