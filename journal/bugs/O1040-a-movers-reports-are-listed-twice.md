# O1040: after a restore, a moved home's reports are listed twice

Fixed. A reader asks a mover's earlier shards which of its old reports they remember, and skips those: see [the annals](../annals.md). The copy is still stored, until the next export. The test has lost its mark. The rest of this page is from before that.

*Then:* Fixed, but for reports that were exported and deleted. It came with the fix of [O701](O701-a-movers-resent-report-is-dropped.md).

- **Found by** a tester of that fix, on five real nodes, in two runs of two.
- **Symptom.** Ten homes were moved after a dip whose statement was closed. A backup was then restored, and nothing was lost. `prearm device show` had that dip twice for each, and `prearm strays` listed all ten paid reports as `late_or_paid`.
  Homes that had not moved showed neither. Reports that had been exported and deleted came back too. Statements and pay stayed right.
- **Cause.** O701's first fix has the new shard store again what the old one still has. Statements join a mover's shards, and skip the copies. `Server.activations` and `Server.findStrays` read each shard alone.
- **Fix.** Readers of one shard already read its movers' other shards, for withdrawals. `shard.Elsewhere` now also drops a report that an earlier shard on the home's journey has, unless that one is withdrawn.
  A shard no longer stores again what it saved itself since the home came.
- **Test.** `apiserver.TestAMoversResentReportIsSavedIfItsOldShardHasLostIt/kept` lists the home's activations.
- **Cost.** Such a reader holds a stub of each report that other shards have of its movers, in the time that it asks about.
- **Left.** A report that the old shard has exported and deleted still comes back, if it is among the home's last 42. The new shard cannot tell that from a loss.
  `apiserver.TestAMoversDeletedReportDoesNotComeBackAfterARestore` is marked. No fix was built: to hide such reports by their dates would also hide those that truly came late.
  Nor can the new shard go by its stubs alone. A report that came late, after the export, and that the old shard then lost, has the same stub and as old a date: to skip it would lose a saved report.
  A sound fix needs each shard to be told how far the exports had got when its epoch began, and to know which stubs it held by then.
