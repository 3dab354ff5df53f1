# After a restore, a dip was scored against the backup's contract

- **Status.** Mended.
- **Found by** a tester of the operator's tools.
- **Symptom.** The contract was lowered from 0.45 to 0.30 MW after a backup, and a dip earned a pay factor of 1.00. After a restore its statement gave 0.00, against 0.45 MW, with no warning. No command could put that right.
- **Cause.** The books carried the last schedule that they had across the lost time, as if they knew it.
- **Fix.** The books record the time between the last entry that was kept and the new epoch, at a restore, a recovery or an accepted loss in the fleet group. A statement or a half hour of that time says that its contract is `assumed`, and closing such a statement is refused. The authority says what was sold with `prearm contract declare`, which is audited, and counts in forgotten time alone. No entry is now proposed before the new epoch's, so that this time cannot be cut short.
- **Test.** `fleet.TestADipInForgottenTimeIsClosedOnlyAgainstADeclaredContract`, which fails if no forgotten time is recorded.
- **Run again.** The tester's script, on five real nodes, with the new step added: the statement says that its contract is assumed, closing is refused, and after the declaration it closes at 0.30 MW and 1.00.
- **Cost.** One more command before a dip of that time can be closed, even if the contract never changed. The fleet group's commands, snapshots and revisions gain fields.
- **Attacked.** On real processes: declarations of 0 MW, 1 W and droop, one after another, and a restart of every node before closing, which all held. A second restore found [B50](B50-old-declaration-after-another-restore.md). By reading, no token can declare. `recover` and a loss in the fleet group were not played.
