# N8: a node with an old disk honoured a revoked token

- **Status.** Mended. Found by the review of 4872d94.
- **Symptom.** A node that was rolled back, and came up cut off, served its old contract, and took a token that it had earlier refused.
- **Cause.** The API trusted the fleet config on the disk from the first moment, though a node cannot tell whether its disk is old.
- **Fix.** A node has a *standing* (`apiserver/standing.go`). Until three others have shown no newer config, it answers no read but `cluster`, `capacity`, `clock` and `/metrics`.
  It shows `contract`, `tokens` and `keys` only once every other node has, or the fleet group's leader. It then keeps that standing until it stops.
- **Tests.** `apiserver.TestANodeWithAnOldDiskHonoursNoRevokedToken` fails without the fix. `TestANodeThatNeverRestartedAnswersWithoutAQuorum` and `TestTheConsoleLogsInWhileTheClusterWaitsAfterABlackout` are guards.
- **Run again.** The review's test and both guards pass. The trial of old disks on real processes was not run for this page.
- **Cost.** After a blackout in which two nodes stay down, the console cannot log in, though `prearm status` works. With one down, `contract show` waits for a leader.
- **What is left.** Those four reads take any token on the old disk, since they are how an operator learns why the node waits. A node that is merely cut off does the same.
- **What failed.** The review's trial fix asked for a quorum at the first request, so nodes that had never restarted refused calls in an outage.
