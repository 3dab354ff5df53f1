# O30: a home that was enrolled again after a restore had its receipts refused

- **Status.** Mended. Found by a tester of the fix of [O1](O1-restore-loses-held-reports.md), on real processes.
- **Symptom.** 600 homes were enrolled after the backup, and answered a dip of 100 s. After the restore they were enrolled again, as the guide says. Half a minute later the statement had none of their reports, and all 600 were suspects.
  With the backup taken after the dip it had all 600.
- **Cause.** A home's activations may not add up to more than the time since its enrolment, and that began again. Its receipts waited until as much time had passed, and its new reports waited behind them.
- **Fix.** Once a shard has been restored or has accepted a loss, it counts that time from its own beginning for every newcomer.
- **Test.** `shard.TestAHomeThatIsEnrolledAgainAfterARestoreHasItsReceiptsSaved`, which failed before.
- **Run again.** On real processes the statement has all 600, with the same energy, and no home is a suspect.
- **Cost.** After a restore a new home that lies has the same allowance of time as the shard's oldest. A statement still cuts each home to its rating for the event's length.
- **Attacked.** Only by reading, which found nothing.
