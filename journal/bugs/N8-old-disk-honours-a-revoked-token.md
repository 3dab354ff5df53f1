# N8: a node with an old disk honoured a revoked token

Open. A node that is cut off, and has not restarted, still lets a revoked token read the routes that need no quorum. Since [N422](N422-a-cut-off-node-denies-a-device.md) it serves no other.
No fix exists while line 49 stands: such a node hears the same silence as the last one running, which must answer.
`apiserver.TestACutOffNodeHonoursNoRevokedToken` is expected to fail.

- **The first case.** Fixed: [until a restarted node has caught up, it tells tokens only why it waits](../answering-after-a-restart.md). Both marked tests pass with only their marks taken off. Found by the review of 4872d94. The rest of this page is about the earlier fixes.
- **Symptom.** A node that was rolled back, and came up cut off, served its old contract, and took a token that it had earlier refused.
- **Cause.** The API trusted the fleet config on the disk from the first moment, though a node cannot tell whether its disk is old.
- **Fix.** A node has a *standing* (`apiserver/standing.go`). Until every other node has shown no newer config, or the fleet group's leader has, it answers no read but `cluster`, `capacity`, `clock` and `/metrics`.
  After a blackout, when no peer has caught up either, three are enough, except for `contract`, `tokens` and `keys`. It then keeps that standing until it stops.
- **Tests.** `apiserver.TestANodeWithAnOldDiskHonoursNoRevokedToken` and `TestAnOldDiskIsNotBorneOutByNodesThatMissedARevocation` fail without the fix. `TestANodeThatNeverRestartedAnswersWithoutAQuorum` and `TestTheConsoleLogsInWhileTheClusterWaitsAfterABlackout` are guards.
- **Run again.** The review's test and both guards pass. So does the trial of old disks on real processes, with the seed that had failed (7710131), run once.
- **Cost.** After a blackout in which two nodes stay down, the console cannot log in, though `prearm status` works. With one down, `contract show` waits for a leader.
  While a node is down and the fleet group has no leader, one must log in at a node that did not restart, if there is one. An offer between nodes says whether its sender has caught up.
- **What is left.** Those four reads take any token on the old disk, since they are how an operator learns why the node waits. A node that is merely cut off does the same.
  And after a blackout three peers can still be wrong. Nothing tells that from a blackout with sound disks, after which the console must log in.
  `TestAnOldDiskShowsARevokedTokenNoCapacity` and `TestOldDisksHonourNoRevokedTokenAfterABlackout` were expected to fail. Either can be ended only by giving up the promise that these calls need no quorum.
- **What failed.** The review's trial fix asked for a quorum at the first request, so nodes that had never restarted refused calls in an outage.
- **A third fix, built and undone.** A node that had not caught up answered every token with 503, but for `GET clock`. Both marked tests then passed. But the promise check (seed 5509137, at a1ab1ee) found promise 49 broken 512 times,
  all but once in a trial that [another bug](S13-what-a-stolen-node-leaves.md#two-retired-identities-forge-a-fleet-config) kept waiting. While a cluster waits, the console, Prometheus and every operator with a token were blind.
  That is worse than a revoked token that can read and change nothing.
- **Why promises 49 and 53 cannot both hold.** Let nodes 1 to 3 alone confirm a revocation, 1 and 2 be rolled back, and 3 stay down. The four that run have the same disks and messages as if there had been no revocation,
  so they take the token in both cases or in neither.
- **Attacked.** The first fix always took three peers' word. A tester of the core broke it on real processes: two peers had missed the revocation, and the third had lost its disk. That script now gets 503 for `whoami` and `frequency`, and still 200 for `capacity`.
  A tester of the second fix got the same, and the guards passed. But what is left needs no full blackout: with the two peers killed and not paused, and the node that remembers only paused, `whoami` got 200 on real processes. The README now says so.
  The third fix, before it was undone, held on real processes: through four blackouts just after a revocation, and at 52 routes on two old disks, where the token got only `GET clock`. That was not run on the present code.
