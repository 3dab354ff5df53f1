# N14: "any two may fail" has two exceptions

Found by the review of 4872d94, in the README's claim.

## While a seat moves: open

- **Symptom.** If two more of a group's nodes die while one of its seats moves, it stops until one is back. If both are gone for good, the operator must accept a loss. A move takes about 2 s, and with years of history as long as the copy.
- **Cause.** A move first [vacates the seat](../seats.md), so the group has four voters, and needs three.
- **Test.** `node.TestAnyTwoNodesMayFailWhileASeatMoves` is expected to fail.
- **What was considered.** No fix was built. Letting the newcomer vote at once is unsafe: the leaver and the two that died may have committed an entry that the other two lack.
  Handing the seat over in one step gives [two leaders](../seats.md). Copying the history first would shorten the time, and not end it.
  A sixth voter during the move would mend it, but the census, and the rule that three disks are a commit, rest on five fixed seats. So it is not impossible, but it is another design.
- **Way round.** Move seats when all nodes are well. `prearm status` says how many may fail.

## If a third restarts: it cannot be otherwise while any three can commit

Let A and B be down, and let C restart. Compare two histories.

1. C's disk is sound, and nothing was committed that D and E lack.
2. D and E were cut off for a moment, in which A, B and C committed a report. C comes back with its disk as it was before that.

Give D and E the same cut in both. Then C, D and E have the same disks and get the same messages in both, so they must act alike. If they go on, then in the second a saved report is lost
with only one old disk, which promise 6 forbids. So they must wait in both, until A or B is back, or the operator says that they are stopped, and so vouches for C's disk.
Only something that survives a rollback, outside the disk, could tell the two apart, and we assume none.

This covers a restart that comes with the two failures. For a later one, another design could rule out the second history: see [the verdict](checker.md#the-proof-of-n14-and-a-thief-that-answers-healthz).

`multiraft.TestAWipedVoterWaitsForThoseWhoRemember` plays the second history with an empty disk. The alert `PrearmRestartWouldWait` warns beforehand.
