# S61: a revoked token's enrolment was carried out after the revocation

- **Status.** Fixed. The fix below has been replaced by [orders](../orders.md).
- **Found by** a tester of the operator's tools.
- **Symptom.** A thief's enrolment waited on the limit of a refused contract. The revocation ended that wait, and the device was enrolled just after it was confirmed.
  With a second contract held open, that was 5 s later, so the guide's list of the thief's devices missed it.
- **Cause.** That of [S60](S60-requests-outlived-their-token.md). The fleet group checked the token as the names were claimed, and no later try did. A limit was put in a shard's log with no second check.
- **Fix.** Before each further try, and before it sets a limit, the fleet group's leader catches up and checks the token. A try that is under way is given up when the token ends.
- **Test.** `apiserver.TestAnEnrolmentThatWaitsEndsWithItsToken` fails without it. The check before a limit has no test of its own.
- **Run again.** On five real nodes, none of 8 plain tries enrolled the device, where 5 had. Nor did any of 10 with a second contract held open.
- **Cost.** An enrolment that waits asks the fleet group's leader, which is its own node, at each try. One that is ended so gets 503, since other shards may have taken their devices.
- **What failed.** See S63.
- **Attacked.** The first case with a second contract, on five real nodes: none of 10 tries enrolled the device. Suspensions and revocations of devices were only read. Nothing new was found.
