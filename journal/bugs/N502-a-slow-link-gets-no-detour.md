# N502: a slow link gets no detour, and hides shards

Open. No time yet.

- **Found by** a tester of the core under load and faults.
- **Symptom.** With a round trip of 0.8 s between two nodes, a quarter to a half of their answers of capacity lacked shards. With three links at 1.4 s, every answer of two nodes did. Cutting those links did no harm. No figure was too high.
- **Cause,** as read. The mesh counts any late frame as life, so it never detours. Replication counts the peer down after 0.5 s, and up at each answer, which also resets the wait before a leader moves.
- **Test.** `apiserver.TestSlowLinksHideNoShardThatSoundLinksReach` is expected to fail.
