# A backup through a slow node dropped confirmed changes

- **Status.** Mended.
- **Found by** a tester of the operator's tools, on real processes.
- **Symptom.** A token was revoked and a block booked. A backup was then taken through a node whose syncs took 1.5 s. After the restore the token worked, and the block was gone.
- **Cause.** The backup held that node's copy of the fleet config, and a restore puts it in the place of the fleet group's newer one.
- **Fix.** The node catches up with the fleet group's leader after it has copied the groups, and fails the backup if it cannot, unless it hears that no three nodes hold a newer config.
- **Test.** `node.TestABackupHasEveryChangeThatWasConfirmedBeforeIt`, which failed before.
- **Run again.** The tester's script passes.
- **Cost.** A backup can wait 10 s more, and fails if its node is still behind then.
- **What failed.** At first every failure to catch up failed the backup. So none could be taken while the seats' states were disputed, which `TestStatesWithNoMajorityRaiseAnAlarmAndAreKept` showed. The exception for that came after the attack.
- **Attacked.** The first case was run again on real processes, with syncs of 1.5 s: the block is kept, and the token stays revoked.
