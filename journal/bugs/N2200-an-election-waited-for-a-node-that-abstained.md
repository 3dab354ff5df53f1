# N2200: an election waited for a node that had left it to the others

Fixed. `TestSlowMachineSchedules/3` found it, under order 1.

- **Symptom.** One node of six kept 45% of its link from the peak of a storm. The p99 wait was 5.2 s, against 3.5 s with that node dead. The test allows a quarter more.
- **Cause.** A node goes on believing that it is late for 3 s, and its peers for 1 s. In between it did not campaign, but still told them that it was electable. It was the best placed, so each of them waited for it.
- **Fix.** While a seat leaves an election to the others, it answers that it is not electable. If they cannot do without it, it stands as before. No message changes its form.
- **Tests.** That schedule now takes 3.5 s. `multiraft.TestNobodyWaitsForACandidateThatAloneThinksItIsLate` fails without the fix.
- **Cost.** None was seen. Under order 1, the histories of `TestClockSchedules/37`, `TestSiteSchedules/1` and `TestHarshSchedules/1` keep their hashes. A run can change only if a node takes itself for slow during an election.

## The trace

We logged every survey and vote of the slow node's shard. Times are from the nodes' start, and the storm began at 29.0 s.

| at, s | what happened |
|---|---|
| 29.8 | Its peers find the leader late. |
| 30.05 | One of them campaigns. The old leader's entry 170 reaches the other three before the request does, so they refuse. The new term still deposes the old leader. |
| 30.2 to 31.2 | The next in line holds back, since that election may still be under way on full links. |
| 31.0 | The slow node has nothing to lead, and its peers have stopped doubting it. They now wait for it, though surveys soon take only 5 ms. |
| 33.16 | Another node is elected. With the fix, that happens at 31.24 s. |

Our wrong guess was the [new pacing](../closed-loop.md), or the answering of resends, since the schedule had passed before those. But the two spans have differed since c1fcfa11, which is older. We suppose that the later changes only moved entry 170 into the election, and did not bisect them.

## What is left

The first campaign can still lose to an entry of the slow leader's, and the others then wait up to a second though it has been refused. To shorten that wait would change every election on full links. It was not tried.
