# K46, K47, K53, K70: four ways for a group to stop or crawl

- **Status.** Open
- **Found by** reviews of the design, and tests of faults.
- **Symptom.**
  - K46: a leader commits an entry that cannot be applied, and dies on meeting it. The entry cannot be skipped, so the group waits for a mended program.
  - K47: two nodes reconnect within 0.2 s of two others failing. The three sound nodes stop until a failed one is back.
  - K53: beyond a round trip of 200 ms, a large call between nodes takes several times the round trips that it needs. A vote that takes over 1 s [does not count](N352-a-second-campaign-on-full-links.md).
  - K70: while regions swap products, an outage of over 5 s ends their homes' leases.
- **Cause.** A skip needs the word of the leader that died. The returning nodes' pledges name the failed ones. Windows and timeouts are fixed. A swap grants short leases, in order to be quick.
- **Proposed fix.** Let the authority overrule a skip's check, and size windows and timeouts by the round trip. K47 has no known cure that keeps a group alive through a loss of power, and K70's is a slower swap.
- **Test.** Marked as expected to fail: `multiraft.TestABadEntryIsSkippedThoughItsLeaderDiedOnMeetingIt` (K46), `multiraft.TestAGroupGoesOnThoughTwoNodesReturnJustAsTwoFail` (K47), `mesh.TestALargeCallTakesFewRoundTripsBeyond200Milliseconds` (K53), `shard.TestEveryLeaseInASwapOutlastsAnOutageOfTenSeconds` (K70).
