# S2: a flood of reads stopped check-ins

Fixed.

- **The rest.** A gate had one queue, so one token could fill it and keep others from a route, and on the routes that share a gate, a `read` token could keep out a backup. Each token now has its own lane, as large as the gate was, and a quarter more may run in all, or one more at least.
  `apiserver.TestOneTokenKeepsNoOtherOfItsRoleFromARoute` passes with only its mark taken off, and `TestATokenThatFillsAGateKeepsNoOtherWaiting` is new. It costs memory: three exports may run at once, in place of two. Two tokens together can make a third wait, but not have it refused.
- **The first case.** Mended.
- **Found by** the review of 4872d94.
- **Symptom.** A stranger with 100 connections to `/readyz` stopped nearly all check-ins. So did a read token that asked for one device again and again.
- **Cause.** Each `/readyz` called every node, and filled the mesh. Each read of a shard took a place in the queue that check-ins use. Most routes had no limit on requests at once.
- **Fix.** Callers of `/readyz` share one answer for 100 ms. Readers of a shard share one job in its next entry. Every route has a gate, by default one for each role: 32 requests at once, and 1,024 waiting.
  Of the other routes that need no token, `/healthz` and the console's files call nothing, and `/c` has the gateway's limits.
- **Tests.** `apiserver.TestAFloodOfReadinessChecksSharesOneSurvey`, `TestAFloodOfOneRouteHoldsUpNoOtherRouteOrRole` and `shardserver.TestReadersCannotCrowdOutCheckIns` fail without it.
  `TestAReaderWaitsForACommitThatBeginsAfterItsCall` guards against a stale read.
- **Run again.** On five real nodes, with 100 and 5,000 connections to `/readyz`, and 80 and 5,000 that read: each time all 2,100 check-ins were answered, with the usual wait.
- **Cost.** `/readyz` may be 100 ms old. A role's 33rd request for one route at one node waits.
- **Attacked.** A tester of this fix flooded five real nodes: 3,000 connections to `/readyz`, and 4,000 to each of a device, `retention`, `cluster`, `events` and `/metrics`. Every check-in was answered.
  But 40 connections of a read token that never read their answers kept a route's gate for good, even once the token was revoked, and every other reader of `/metrics` got 503.
  An answer must now be read within a minute of its route's timeout, so after 70 s on most routes and 11 minutes on the slowest. `apiserver.TestACallerThatReadsNoAnswersIsCutOff` failed before.
- **Attacked again.** A tester of the second fix only read it, and ran its tests. Nothing was found.
- **Attacked again.** A draft was still shared from one token's lane: [S1153](S1153-a-shared-draft-waits-in-one-tokens-lane.md).
