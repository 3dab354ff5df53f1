# H1004: after a restore, a mover's receipts hold up its new reports

Fixed.

- **Found by** a tester of the cluster and the reserve, on five real nodes at 1b2866d4.
- **Symptom.** After a dip of four minutes, ten homes were moved to a new region, and a fresh backup was restored. All ten were then named as suspects, for `over_time`, and were `missing` 40 s after the next dip, in two runs of two. In a region as old as the first, neither happened.
  By reading, that lasts until the shard is as old as the home's last 42 activations are long.
- **Cause.** The first fix for [O701](O701-a-movers-resent-report-is-dropped.md) sets `activeUntil` to the new shard's birth. The receipts are from before that. `fileReport` refuses them, and `fileReports` stops at the first refusal.
- **Also seen.** In the older region the receipts were stored again, and `prearm strays` listed them as `late_or_paid`, though the restore had forgotten nothing.
- **Fix.** A doubted stub is kept ([O1001](O1001-a-repeated-move-brings-back-stubs-of-lost-reports.md)), and shows that its report's time has been counted. So a copy is not charged again, and `activeUntil` is left alone.
  After a theft, `renewAllowances` had the same zero. It now goes back to a mover's enrolment.
- **Tests.** `shard.TestAMoversEarlierReportsAreStoredOnceMoreInEachEpoch` and `TestATheftLeavesAMoverTheTimeSinceItsEnrolment`.
- **Cost.** The copies count against the home's quota of bytes, which a new epoch no longer renews.
