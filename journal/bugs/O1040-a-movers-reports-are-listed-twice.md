# O1040: after a restore, a moved home's reports are listed twice

Open. It came with the fix of [O701](O701-a-movers-resent-report-is-dropped.md).

- **Found by** a tester of that fix, on five real nodes, in two runs of two.
- **Symptom.** Ten homes were moved after a dip whose statement was closed. A backup was then restored, and nothing was lost. `prearm device show` had that dip twice for each, and `prearm strays` listed all ten paid reports as `late_or_paid`.
  Homes that had not moved showed neither. Reports that had been exported and deleted came back too. Statements and pay stayed right.
- **Cause.** `Shard.doubtMoversReports` has the new shard store again what the old one still has. Statements join a mover's shards, and skip the copies. `Server.activations` and `Server.findStrays` read each shard alone.
