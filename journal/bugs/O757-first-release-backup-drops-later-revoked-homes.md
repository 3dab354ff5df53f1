# O757: a first release's backup gives no row to a home that was revoked later

Fixed.

- **Found by** a tester of the operator's tools, on real processes, at d134ffbf.
- **Symptom.** A backup of 7561ec7a was restored with `--audit`, and upgraded. A dip after the backup had rows for 39 of its 40 homes: one that was revoked after the dip had none. With a backup of 01cbffce, or of format 3, its row says `membership_unknown`.
- **Cause.** The bridge dated a repeated revocation at the last entry of the backup. Format 2 goes by dates to tell what came before the gap, and so took it as certain.
- **Fix.** The bridge dates it a millisecond later.
- **Test.** `agent.TestUpgradeKeepsWhatCameAfterARestoredBackup` uses both releases' own programs, and fails with the bridge as it was. The first case has 40 rows on real processes, in one run.
