# N421: after a shard's loss, late reports are in neither a closed statement nor the strays

Open. No time yet.

- **Found by** a tester of nodes and disks.
- **Symptom.** 23 homes that had been off line saved their reports of a closed event: 66 kJ of its 120. `strays` listed none, so nothing told the operator to reopen it.
- **Cause,** as read. `closedStatements.leftOut` takes any report up to the cut's index to be in the statement. The loss took the log back, so those indexes are used again.
- **Test.** `apiserver.TestALateReportIsAStrayThoughItsShardHasLostEntries` is expected to fail.
