# O574: `device resave` took another fleet's reports

Fixed.

- **Found by.** A tester of the fixes to restores and losses, on real processes.
- **Symptom.** Given a drill's data folder, it saved twelve reports for homes of the same names that had never been heard.
- **Cause.** An id comes from a name and a shard, so two fleets can share one. The authority signed whatever the folder held.
- **Fix.** The folder's authority must be the one that signed the cluster's directory.
- **Left.** A drill that was restored from this fleet's own backup has the same authority, and cannot be told from the cluster before a real restore.
- **Test.** `apiserver.TestNoReportOfAnotherFleetIsSavedAgain`.
