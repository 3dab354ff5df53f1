# B746: resent reports are cut to a rating that a restore brought back

Fixed.

- **Found by** a tester of the operator's tools, on real processes, at d134ffbf.
- **Symptom.** Ratings were raised after the backup, and a dip then had 403 kJ and a pay factor of 1. After the restore, with the ratings raised again, it closed with 227 kJ and a factor of 0. Of 40 honest homes, 29 were suspects.
- **Cause.** `Shard.fileReports` clamps a report to the present rating before it stores it, and homes resend within seconds. `surelyAfter` allows for the repeated raise, but the stored report is already cut.
- **Fix.** For a week after a gap, `Shard.clampToFile` saves a report whole if its plan may be from that gap. `Revision.Limit` cuts it to the rating that counts when it is settled. A copy takes the form in which it was first saved, so that it is not paid twice.
- **Not chosen.** Leaving such a report unsaved until the raise: that would hold up every later report of a home whose meter reads a little high.
- **Test.** `apiserver.TestAResentReportCountsWholeOnceAForgottenRaiseIsRepeated`, with a liar beside the honest home.
- **Cost.** A list of activations or strays shows such a report as it was claimed. A shard with a gap copies each report's header once more. The homes are still suspects until an hour after the raise, since their offers were over the recorded rating.

Attacked: liars filed megawatts through a restore, kills and a pause. Each record's share and peak kept to its rating. A test's log did not: [C900](C900-one-home-filled-a-tests-log.md).
