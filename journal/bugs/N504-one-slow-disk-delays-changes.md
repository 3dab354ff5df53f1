# N504: one slow disk of five delays changes

Open. No time yet.

- **Found by** a tester of the core under load and faults.
- **Symptom.** With 1.3 or 2 s a sync on the profile's first node, `token create` took 3 to 4 s, `contract set` 6 to 10 s, and `backup` 8 to 13 s. `region add` took 15 s, or failed.
- **Cause,** as read. `awaitInForce` waits for the asked node's own disk. A leader steps aside only from 1.5 s, a backup syncs a snapshot on the leader, and a new shard waits for all five replicas. The test shows only the first.
- **Test.** `apiserver.TestOneSlowDiskDelaysNoChange` is expected to fail.
