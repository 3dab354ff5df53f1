# S5: forged reports made true ones pass for copies

- **Status.** Mended. Found by the review of 4872d94.
- **Symptom.** A thief filed empty reports under a home's future numbers. Long after its replacement, the home's true reports were called saved and dropped.
- **Cause.** Shards and readers knew a copy by its nonce and number alone.
- **Fix.** A report is a copy only if its duration and energy are the same too, or if it is an earlier checkpoint of the same activation. Otherwise both are saved.
  A shard keeps those fields of a home's last 8 reports, and a hash of them for 42 more. A part is no longer dropped because a report with its number is held.
- **Tests.** `device.TestAReportUnderAForgedNumberIsSaved` and `apiserver.TestAReportMadeAfterAThiefWasReplacedIsSaved` fail with the fix taken out.
  `shard.TestOnlyACopyOrACheckpointRepeatsAReport` and `TestReceiptsThatAreHeldAreNotStoredAgain` hold the rule.
  Two planted bugs named the old code, and were planted again in the new.
- **Run again.** The review's test and its variant pass.
- **Cost.** The snapshot's format changes. By reckoning a home with 50 saved reports takes up to 1 kB more of each replica's memory, and half that in a snapshot.
- **What is left.** Nothing, since homes sign their reports: [S13](S13-what-a-stolen-node-leaves.md).
- **What failed.** The first fix took any shorter report that ended early for a checkpoint, so a long forged report still hid a true one that a power cut had ended. A checkpoint's date must now fit too:
  `shard.TestAReportThatEndedEarlyIsNoCheckpointOfAForgedOne` failed before. One with no date at all is still taken for a checkpoint.
- **Attacked.** By reading and by test, with no thief on real processes. Forged *parts* still took the place of true ones: [S30](S30-forged-parts.md). The review's two tests pass. On real processes, homes whose disks went back to a checkpoint after a dip were paid once, before and after two restores.
