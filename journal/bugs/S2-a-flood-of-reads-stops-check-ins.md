# S2: a flood of reads stopped check-ins

- **Status.** Mended.
- **Symptom.** A stranger with 100 connections to `/readyz` stopped nearly all check-ins. So did a read token that asked for one device again and again.
- **Cause.** Each `/readyz` called every node, and filled the mesh. Each read of a shard took a place in the queue that check-ins use. Most routes had no limit on requests at once.
- **Fix.** Callers of `/readyz` share one answer for 100 ms. Readers of a shard share one job in its next entry. Every route has a gate, by default one for each role: 32 requests at once, and 1,024 waiting.
  Of the other routes that need no token, `/healthz` and the console's files call nothing, and `/c` has the gateway's limits.
- **Tests.** `apiserver.TestAFloodOfReadinessChecksSharesOneSurvey`, `TestAFloodOfOneRouteHoldsUpNoOtherRouteOrRole` and `shardserver.TestReadersCannotCrowdOutCheckIns` fail without it.
  `TestAReaderWaitsForACommitThatBeginsAfterItsCall` guards against a stale read.
- **Run again.** On five real nodes, with 100 and 5,000 connections to `/readyz`, and 80 and 5,000 that read: each time all 2,100 check-ins were answered, with the usual wait.
- **Cost.** `/readyz` may be 100 ms old. A role's 33rd request for one route at one node waits.
