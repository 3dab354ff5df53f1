# A block began by clocks that the live meter contradicted

- **Status.** Mended in part: see [what is still open](#still-open). With no live meter nothing can tell, and the status says so.
- **Found by.** The review of 4872d94.
- **Symptom.** Nodes that restarted an hour fast began a block early: 210% of the contract was in force.
- **Cause.** Blocks went by cluster time alone.
- **Fix.** While the meter and the cluster disagree, what is due is the lesser of the two contracts that their times give, region by region (`fleet/due.go`). A node whose clock has run steadily since the meter confirmed it takes no notice of a meter that leaps. The meter's time runs on for an hour after its last live post. A leader that has just started lets no share grow for 15 s, or until it hears the meter, if there are blocks and there has been a live meter.
- **Tests.** `virtual.TestABlockDoesNotBeginByClocksThatTheLiveMeterContradicts` fails on the old code.
- **Run again.** That is the review's case, which passes.
- **Cost.** A meter that has been wrong ever since a leader started, or a thief of its token, can hold the fleet at a smaller contract from the schedule. `capacity` then shows that contract, beside the warning that time is in doubt. Clocks that are all wrong with no live meter, or wrong alike with it, still move a block: nothing can tell.
- **What failed.** The first fix let any wrong meter outvote five steady clocks, and a block that raised the contract never began. A tester of the fix found that. `virtual.TestAMeterThatLeapsKeepsNoBlockOutOfForce` failed with it.
- **Attacked.** The review's case passes at 10da2df. On real processes, all five nodes restarted an hour fast, inside a block that raised one region and lowered another. Promise 5 was kept. The second region fell to 56% of what was truly due, which is the block's share: the lesser contract costs that for as long as the clocks are wrong.
- **What is left** is said: `apiserver.TestWithNoLiveMeterTheStatusSaysThatNothingChecksTheClocks`.

## Still open

With no live meter, wrong clocks start a block at the wrong time. The only known cure is to start none without a meter. No test is marked for it yet.
