# B1702: a home that `restore --audit` leaves out never gets its revocation's date

Fixed: `device confirm` gives it that date. Earlier revisions keep their bytes.

- **Found by** [the plain sum](../plain-sum.md), in 3 of 90 seeds. It needs only the guide's own steps.
- **Symptom.** A home was revoked after a backup. The operator restored with the audit log, and confirmed the roster with it. The home had a row in every event of the forgotten time, with `membership_unknown`, and nothing could mend that.
  It should have had no row after its revocation, and a record before it. With no audit log at the restore, and the same confirmation, the rows were right.
- **Cause.** The restore revokes such a home at the backup's own time, before any node starts. A replay could only move a date back, and the true one is later.
- **Fix.** A revocation in the first entry after a gap, with a date from before the gap, is the restore's. `Shard.redate` moves that one forwards too.
- **Test.** `apiserver.TestAHomeThatARestoreLeavesOutGetsItsFirstDate`.
