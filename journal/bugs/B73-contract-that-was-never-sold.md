# A statement was closed against a contract that was never sold, and nothing could correct it

- **Status.** Mended.
- **Found by** a tester of the operator's tools.
- **Symptom.** A thief set 3 MW where 0.45 was sold. A dip of that time was scored against 3 MW for good, since `contract declare` was refused.
  After a restore, a dip before the contract was set again was scored against the backup's, with no mark, and a declaration for it was cut short without a word.
- **Cause.** A declaration counted only in forgotten time, and that ended with the restore.
- **Fix.** A declaration counts for all of its period that is past, and the audit log gives its true end. If the first contract that is set after a restore differs from the backup's, the forgotten time lasts until then, so its statements must be declared.
- **Tests.** `fleet.TestADeclarationOverrulesAThiefsContract` and `fleet.TestABackupsContractIsOnlyAssumedUntilAnotherIsSetInItsPlace` fail without the fix.
  Two older tests declared more than the forgotten time and relied on its being cut. They now declare just that time, and the refusal of known time is now a refusal of the future.
- **Run again.** On real processes the statements are closed against 0.45 MW and 0.3 MW, as `declared`.
- **Cost.** A new field in the books. A declaration that is too wide now overrules true contracts; statements and half hours then say `declared`, and another declaration undoes it.
  A statement that is closed after a restore, but before the contract is set again, has no mark, and must be reopened. An operator who sets no contract until it really changes must declare the time between.
- **Attacked.** On real processes both first cases close against the declared contract. After an accepted loss the second still showed: [B77](B77-old-contract-after-a-loss.md). Reading found [B76](B76-refused-command-hid-forgotten-time.md).
