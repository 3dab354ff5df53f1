# N14: "any two may fail" has two exceptions

Found by the review of 4872d94, in the README's claim.

## While a seat moves: fixed

The new holder now [inherits from the old one](../seats.md#inheriting), and needs no other node for that. Both ways of losing entries that are listed below are closed, and have a test each. The rest of this section is from before.

- **Symptom.** If two more of a group's nodes die while one of its seats moves, it stops until one is back. If both are gone for good, the operator must accept a loss. A move takes about 2 s, and with years of history as long as the copy.
- **Cause.** A move first [vacates the seat](../seats.md), so the group has four voters, and needs three.
- **Test.** `node.TestAnyTwoNodesMayFailWhileASeatMoves` was expected to fail, and now passes.
- **What was considered.** Letting the newcomer vote at once is unsafe: the leaver and the two that died may have committed an entry that the other two lack. Handing the seat over in one step gives [two leaders](../seats.md).
- **What was built, and withdrawn.** The step that vacates a seat named an heir. The leaver stopped, and gave the heir a *baton*: its term and last index. With that the heir voted at once, with no census, and so with no quorum.
  The test passed 30 times in 30. With two nodes killed under load at nine moments of the move, with and without two cut links, the group found a leader in 36 runs of 36, against 4 without it.
- **Why it was withdrawn.** Reading it showed two ways to lose saved entries, which is worse than a stop. Neither was played.
  1. The leaver is paused before it hears of the move. The heir comes in by the census, acknowledges entries, and is rolled back. The leaver wakes, and gives it a baton that lacks those.
  2. The leaver gives the baton, is rolled back, and passes a census with three peers that have not heard of the move. The seat then has two voters.

  Each seems to have a mend: only a node that had caught up before the move may take a baton; and it must hear two peers first, while a census must fail if any answer names other holders. Those change the argument for promise 6, and were not built.
  Even then the group would stop if the leaver alone of those left had the last entries, and would commit nothing until the heir had copied the history. To end that, the heir must copy the leaver's whole disk beforehand.
- **A second reader.** The example against letting the newcomer vote at once holds. Nothing here shows that no fix is possible: a leaver that still runs has what the others lack. Only read.
- **Way round.** Move seats when all nodes are well. `prearm status` says how many may fail.

## If a third restarts: it cannot be otherwise while any three can commit

Let A and B be down, and let C restart. Compare two histories.

1. C's disk is sound, and nothing was committed that D and E lack.
2. D and E were cut off for a moment, in which A, B and C committed a report. C comes back with its disk as it was before that.

Give D and E the same cut in both. Then C, D and E have the same disks and get the same messages in both, so they must act alike. If they go on, then in the second a saved report is lost
with only one old disk, which promise 6 forbids. So they must wait in both, until A or B is back, or the operator says that they are stopped, and so vouches for C's disk.
Only something that survives a rollback, outside the disk, could tell the two apart, and we assume none.

This covers a restart that comes with the two failures. **One that comes 5 s later is fixed:** [a pledge](../pledges.md) rules out the second history, as [the verdict](checker.md#the-proof-of-n14-and-a-thief-that-answers-healthz) suggested.

**A second reader: it holds,** within those two conditions. Only read. A and B still have the report, so another design could merge it in when they return. But until then every answer would lack what was confirmed,
and a revoked token or a smaller contract cannot be made good afterwards.

`multiraft.TestAWipedVoterWaitsForThoseWhoRemember` plays the second history with an empty disk. The alert `PrearmRestartWouldWait` warns beforehand.
