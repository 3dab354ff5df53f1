# A home that was enrolled again after a restore had no record in a dip since the backup

- **Status.** Fixed. A shard keeps each time that it forgot. In an event of such a time, a device with no report that was enrolled or revoked afterwards is listed as `membership_unknown`. See [forgotten time](../forgotten-time.md). The rest of this page is from before that.
- **Background.** The first fix mended only homes that are enrolled again with `--held`.
- **Found by** a tester of the operator's tools.
- **Symptom.** 300 of 600 homes were enrolled after the backup, and enrolled again after the restore. Half of all were off line. A dip in between had 442 records, and nothing said that reports were still to come.
- **Cause.** The second enrolment was taken for the first. A report with no date was also taken to be from after it.
- **Fix.** A shard remembers the time of its last entry before a restore or a loss. A home that comes with the fallback that it holds is a member from then on.
- **Test.** `shard.TestAHomeThatIsEnrolledAgainIsAMemberSinceTheBackup` fails without the fix.
- **Run again.** On real processes, with `--held` added, there are 600 records. The tester's script as it was, without `--held`, still gives 442.
- **Cost.** A new field in a shard's snapshot, and one in each member. After two restores, only the later one's forgotten time counted: see [O122](O122-second-disaster-before-enrolling-again.md).
- **Left at the time, with proof.** The time of a forgotten enrolment or revocation is on no disk and in no credential. Without `--held`, the cluster is told just what it is told of a new home, which must have no record; so the home has none until its report is placed.
  With `--held`, it is told the same whether the home was first enrolled before the dip or after; so it has a record, with no energy, either way. So has one that is revoked again, up to then.
  `shard.TestAHomeThatIsEnrolledAgainWithoutItsCredentialIsAMemberSinceTheBackup` and `shard.TestAHomeThatIsEnrolledAgainIsNoMemberBeforeItsForgottenEnrolment` were expected to fail.
- **The attempt that failed.** For the second, an application carried the moment of its first enrolment, as a credential could, and the shard took the home for a member from then. This was built in the shard alone. A home was enrolled 90 minutes after the backup.
  With the meter's time, which is the default, it gained nothing. The moment was in an era of the clock that the restore had forgotten, so it could not be put on the trace, and the home counted from the shard's beginning.
  With trusted wall clocks it was exact. But if those had been 20 minutes fast, the home was no member for its first 20 minutes, which is this bug's first and worse symptom.
  By reading, it would help with the meter's time only for a home that was enrolled in the backup's own last era. It was dropped.
- **Attacked.** On real processes, with `--held` and half of the homes off line, there were 600 records. Reading found nothing more. It was not tried after an accepted loss.
