# A block began by clocks that the live meter contradicted

- **Status.** Mended.
- **Found by.** The review of 4872d94.
- **Symptom.** Nodes that restarted an hour fast began a block early: 210% of the contract was in force.
- **Cause.** Blocks went by cluster time alone.
- **Fix.** While the meter and the cluster disagree, what is due is the lesser of the two contracts that their times give, region by region (`fleet/due.go`). The meter's time runs on for an hour after its last live post. A leader that has just started lets no share grow for 15 s, or until it hears the meter, if there are blocks and there has been a live meter.
- **Tests.** `virtual.TestABlockDoesNotBeginByClocksThatTheLiveMeterContradicts` fails on the old code.
- **Run again.** That is the review's case, which passes.
- **Cost.** A meter with the wrong time, or a thief of its token, can hold the fleet at a smaller contract from the schedule. The shortfall is against what the cluster's own clock says was sold. Clocks that are all wrong with no live meter, or wrong alike with it, still move a block: nothing can tell.
