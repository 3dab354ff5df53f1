# N8: a node with an old disk honoured a revoked token

- **Status.** Mended, at the third attempt. Found by the review of 4872d94.
- **Symptom.** A node that was rolled back, and came up cut off, served its old contract, and took a token that it had earlier refused.
- **Cause.** The API trusted the fleet config on the disk from the first moment, though a node cannot tell whether its disk is old.
- **Fix.** Until every other node has shown no newer config, or the fleet group's leader has, a node answers every token with 503, and names the nodes that it waits for (`apiserver/standing.go`).
  No disk can be out of date about the authority, so that may still read `cluster` and `/metrics`, and decide. `prearm status --authority FILE` shows all but the reserve.
  The one call that a token may make is `GET clock`. A meter that lost those readings could leave reports unplaced, and it gives only the clock that `/healthz` gives anyone, and the nodes' addresses.
- **Tests.** `apiserver.TestAnOldDiskShowsARevokedTokenNoCapacity` and `TestOldDisksHonourNoRevokedTokenAfterABlackout` were expected to fail, and pass. `TestANodeWithAnOldDiskHonoursNoRevokedToken` and
  `TestAnOldDiskIsNotBorneOutByNodesThatMissedARevocation` failed before the earlier fixes. `TestANodeThatNeverRestartedAnswersWithoutAQuorum` and `TestTheAuthoritySeesWhyTheClusterWaitsAfterABlackout` are guards.
  The last replaces one in which a token logged in during that wait, which cannot hold too: see the cost.
- **Run again.** The review's test passes. The trial of old disks on real processes passed with the seed that had failed (7710131), once, before the third fix.
- **Cost.** After a blackout in which a node stays down, the console, Prometheus and a token's `prearm status` get 503 until it is back, or the authority gives it up. `PrearmNotScraped` fires in place of `PrearmNoLeader`.
  That cannot be spared. Let nodes 1 to 3 alone confirm a revocation, 1 and 2 be rolled back, and 3 stay down. The four that run have the same disks and messages as if there had been no revocation, so they take the token in both cases or in neither.
  While a node is down and the fleet group has no leader, a token must ask a node that did not restart.
- **What failed.** The review's trial fix asked for a quorum at the first request, so nodes that had never restarted refused calls in an outage.
  The first fix took three peers' word. The second did so only after a blackout, and both left `cluster`, `capacity` and `/metrics` open to any token on the old disk.
- **Attacked.** A tester of the core broke the first fix on real processes: two peers had missed the revocation, and the third had lost its disk. A tester of the second got 200 for `whoami` with the two peers killed,
  and the node that remembers paused. The third has not been attacked.
