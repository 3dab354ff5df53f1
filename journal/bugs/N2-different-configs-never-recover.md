# N2: nodes that held different fleet configs never recovered

- **Status.** Mended. Found by the review of 4872d94. N3, N8 and O9 have the same root.
- **Symptom.** The cluster waited for ever: after three lost disks if a survivor had missed a change, with two empty disks, or after a blackout while a seat moved. `cluster decide` still exited 0.
- **Cause.** A node took a config only while three others offered that very one, or two if its disk was empty. With no leader, nothing made them agree, and without agreeing they elected none.
- **Fix.** Nodes sign what they offer, and save the three signatures with the config. So one holder can prove it to the rest (`node/offers.go`). An empty node still needs two peers' own offers, since a proof does not show that a config is recent.
  Configs are ordered by the fleet group's last accepted loss first, so one from a disk that was given up replaces nothing. `cluster decide` fails unless every node within reach takes the decision.
- **Tests.** These fail without the fix: `virtual.TestAnAcceptedLossGoesOnThoughTheSurvivorsHoldDifferentConfigs`, `TestTwoEmptyDisksAreRefilledThoughTheOthersHoldDifferentConfigs` and `TestOneGivenUpDiskDoesNotReplaceTheFleetConfig`;
  `node.TestAClusterComesBackFromABlackoutInTheMiddleOfAMove`; and `apiserver.TestADecisionThatSomeNodesCannotTakeIsAFailure`. `node.TestOneStolenNodeCannotGiveAnEmptyNodeAnOldConfig` is a guard.
- **Run again.** Five real nodes, of which one misses a change and three then lose their disks: before, nothing had moved after a minute. Now the guide's steps make the cluster whole. The review's four tests and both guards pass.
- **Cost.** An offer between nodes and `fleet-config.json` carry signatures. One stolen node can bring another to a newer true config, but to no older or forged one.
- **What failed.** The review's trial fix took a proof from one peer on an empty disk too, and ordered configs by epoch alone. One thief, or one disk that had been given up, could then revive a revoked token.
- **Attacked.** The review's script passes on real nodes. Three real disks ran 15 configs ahead, were given up, and came back together after a revocation: no node's `whoami` took the token, or listed the lost ones. A thief was tried only by reading.
