# O1232: a revocation that a restore of format 1 repeated passed for a dated one

Fixed. It came with [B1003](B1003-a-loss-misdates-moves-and-revocations.md)'s fix, and was never released.

- **Found by** `agent.TestUpgradeKeepsWhatCameAfterARestoredBackup`, in three runs of three.
- **Symptom.** That of [O757](O757-first-release-backup-drops-later-revoked-homes.md): a home that was revoked after a dip had no row in its statement.
- **Cause.** The bridge dates such a revocation one millisecond into the forgotten time. B1003's fix took any date in that time for a true one.
- **Fix.** That millisecond does not count as inside it, and no repeated order is dated there. It costs nothing.
- **Test.** The same one, unchanged. No tester has attacked the fix.
