# S90: one report made its shard's snapshots unreadable

- **Status.** Fixed. Found by reading, and shown by a test of the core. The first release has it.
- **Symptom.** An enrolled home files a report whose date has an uncertainty of over 49 days. Its shard's snapshots are then "malformed" until that home has filed eight more. So, by reading, no replica can restart or be filled, and no backup of that time restores.
- **Cause.** A request gives the uncertainty in up to 2³² units of 10 ms. The report's stub is written to the snapshot in milliseconds, and the reader took only 2³² of those.
- **Fix.** The reader takes any number, so snapshots that were already written can be read too.
- **Tests.** `shard.TestTheVaguestReportLeavesASnapshotThatCanBeRead`, which failed before. `shard.TestNoRequestSpoilsASnapshotOrADeposit` draws requests at random, to find any other such field.
