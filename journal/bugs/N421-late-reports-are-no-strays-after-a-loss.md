# N421: after a shard's loss, late reports are in neither a closed statement nor the strays

Fixed.

- **Found by** a tester of nodes and disks.
- **Symptom.** 23 homes that had been off line saved their reports of a closed event: 66 kJ of its 120. `strays` listed none, so nothing told the operator to reopen it.
- **Cause.** `closedStatements.leftOut` took any report up to the cut's index to be in the statement. The loss took the log back, so those indexes are used again.
- **Fix.** `Revision.Surviving` ends the cut at the first of the shard's gaps that came after the revision. A report beyond that is listed as `late_or_paid`.
- **Cost.** A report that was paid, lost and sent again is listed so too. The log no longer says which it is.
- **Test.** `apiserver.TestALateReportIsAStrayThoughItsShardHasLostEntries` fails without the fix.
