# N428: a node whose disk has stalled serves a revoked token

Open. No time yet.

- **Found by** a tester of nodes and disks.
- **Symptom.** For 18 s, until the node stopped, the token could read a device that was enrolled after the revocation. The node heard all four others.
- **Cause,** as read. A node uses a fleet config only once it is synced. `authorize` goes on with the old one, though the node knows of a newer.
- **Test.** `apiserver.TestANodeWithAStalledDiskHonoursNoRevokedToken` is expected to fail.
