# N428: a node whose disk has stalled serves a revoked token

Fixed.

- **Found by** a tester of nodes and disks.
- **Symptom.** For 18 s, until the node stopped, the token could read a device that was enrolled after the revocation. The node heard all four others.
- **Cause.** A node used a fleet config only once it was synced, and heard no later one meanwhile.
- **Fix.** The API answers from the newest config that is proven to be committed, and one goroutine stores that. Seats still wait for the sync, which is what fences them. A node that restarts catches up before it answers, so it cannot go back.
- **Cost.** None is known.
- **Test.** `apiserver.TestANodeWithAStalledDiskHonoursNoRevokedToken` fails without the fix.
- **Attacked.** With pauses, on real processes. Each of seven nodes missed a new token, a revocation and a new region, and was asked as it resumed. In 27 rounds none denied the token or the region, or served the revoked token on a route that needs a quorum.
