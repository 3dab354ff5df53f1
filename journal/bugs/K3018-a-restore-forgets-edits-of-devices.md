# K3018, K3019: a restore forgets edits of devices, and doubts too much of a move

- **Status.** Open
- **Found by** a review of the journal.
- **Symptom.**
  - K3018: take a backup, and then remove one customer, rerate another, enrol a third and exclude a fourth from an event. Restore. The removed home can get a share until `device confirm`, and the other three edits must be made again by hand.
  - K3019: restore while a home is moving. Its records say `region_unknown` from before the move began. In one run the move also stalled for 45 s, which was not traced.
- **Cause.** The audit log does not hold whole edits, and its replay comes after homes are armed. The doubt about a move has no lower bound.
- **Proposed fix.** Log whole edits, and replay them before arming. Bound the doubt by the move's start.
- **Test.** Marked as expected to fail: `apiserver.TestARestoreThatHasTheAuditLogKeepsALoweredRating` (K3018). None shows K3019 yet.
