# O3: a restored shard granted a version again

- **Status.** Mended. Found by the review of 4872d94.
- **Symptom.** A home that did not name its last version, because the reply was late or its disk was old, was granted that version again with another curve.
- **Cause.** The shard counted on from the backup's version, or from the one that the home named.
- **Fix.** At each epoch a shard raises all later versions above a floor: four for each second since it began. That goes by time, so it also clears an earlier restore of the same backup, and many epochs do not add up.
- **Tests.** `shard.TestARestoredShardGrantsNoVersionAgain` and `virtual.TestARestoreGrantsNoVersionAgainToAHomeWithAnOldDisk` fail with the fix taken out. `shard.TestManyEpochsAndThenARestoreMakeNoSuspects` is a guard.
- **Run again.** The review's two tests, and its guard against suspects, pass. Its `ASecondRestoreOfOneBackupGrantsNoVersionAgain` **fails as written**, since no time at all passes between its two restores.
  The second shard then has the same state, time and request as the first had, and nothing by which to order itself after it. The project's test lets a second pass.
- **Cost.** After a restore versions take up to three more bytes.
- **What it rests on.** *Read:* the nodes' wall clocks are not behind the time of the lost grants, and no thief has pushed the home's version above the floor. Otherwise, as before, a home must name its last version.
- **Attacked.** By reading, and by the review's tests: all pass but the one named above, whose project form has a [verdict](checker.md). *Read:* a shard that had no home at the backup takes its floor from its own running time then, so its homes too must name their last versions.
