# S70: a revoked token's connections kept every seat at a node

- **Status.** Mended.
- **Found by** a tester of the fix of [S60](S60-requests-outlived-their-token.md), on real processes.
- **Symptom.** A stolen `read` token opened 4,096 connections to a node. After `token reset` the thief kept them alive, with no token. The operator's connections then counted as strangers',
  and 4,200 new connections cut off a request in mid-body, in 3 tries of 3. With the thief's connections closed, all 3 succeeded.
- **Cause.** A connection that had once shown a token kept its seat for as long as it lasted.
- **Fix.** A seat knows the token that it last showed. When all are taken and another is needed, those whose tokens have ended are closed.
- **Test.** `apiserver.TestARevokedTokensConnectionsGiveUpTheirSeats`, in the long run, fails without it.
- **Run again.** On five real nodes, all 3 requests succeeded.
- **Cost.** While all seats are taken, each request that has none looks through them.
- **What failed.** Nothing.
- **Attacked.** A tester ran the first case again on five real nodes, and all 3 requests succeeded. The rest was only read. While all seats are taken, a token that revokes itself may have its connection closed before the answer. That was not tried.
- **The rest.** A live token could still take every seat. Now, when none is free, a token takes one from the token that has the most, unless it would then have more. That connection goes back to the hall.
  `door.TestOneTokenLeavesASeatForAnother` fails without it, and `TestATokenLosesNoSeatToOneThatWouldThenHaveMore` holds the other side. A token with more than its share can so lose a connection for room, as those beyond the last seat always could.
- **Attacked again.** Its latest fix was only read, by a tester. That found nothing.
