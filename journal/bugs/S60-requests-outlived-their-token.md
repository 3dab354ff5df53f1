# S60: requests that a thief held open outlived its token

- **Status.** Mended.
- **Found by** a tester of the operator's tools.
- **Symptom.** A stolen token sent each node 34 requests whose bodies never ended. For minutes after `prearm token reset`, settling, backups and `strays` failed at every node.
  A read that waited among them was run 57 s after the reset, and gave the thief the reports of a later dip. Backups that were not read kept the same gate.
- **Cause.** A node checked the token once, before the request waited in its gate and before its body was read. Nothing ended a request with its token.
- **Fix.** A request lasts no longer than its token (`apiserver/honour.go`). The token is checked again before the work begins, and before a read is answered. It is also watched:
  2 s after the node finds it revoked or expired, the request is cancelled and its connection fails. Those 2 s let a token that revokes itself get its answer.
- **Tests.** `apiserver.TestARevokedTokensRequestsGiveUpTheirPlaces`, `TestAReadThatWaitedWhileItsTokenWasRevokedIsRefused` and `TestARevokedTokensUnreadBackupsGiveUpTheirPlaces` fail without it.
  `TestATokenCanRevokeItself` guards the 2 s.
- **Run again.** On five real nodes, all three commands succeeded 16 s after the reset, and the thief's read got 401.
- **Cost.** Each request has one more goroutine, which checks the token four times a second. A download breaks off if its token expires. The gates may stay full for 3 s after a revocation.
- **What failed.** Nothing.
- **Attacked.** On five real nodes, the first case passed again. A token revoked itself and got its answer within 1.1 s, with all nodes up, one paused or one dead. So did `token reset`, which acts as the authority and is not watched.
  Slow disks, and a download whose token expires, were not tried. A revoked token's idle connections kept their seats: [S70](S70-revoked-token-kept-the-seats.md).
