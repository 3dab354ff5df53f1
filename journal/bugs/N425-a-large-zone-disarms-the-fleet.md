# N425: losing most nodes disarmed the fleet, though every group kept its majority

Fixed.

- **Found by** a tester of disks and zones, on seven real nodes.
- **Symptom.** The zones had 2, 1 and 4 nodes, and `status` said that the loss of each would stop nothing. One lease after the 4 were lost, the reserve fell to between 17% and 40% for some seconds.
- **Cause.** Three nodes of seven cannot renew [a share's lease](../share-leases.md), and no plan may outlast that. So all plans ended together. Only then did each shard ask its takers what they had taken, which was nothing.
- **Fix.** It asks sooner. When a third of the term has passed without a renewal, the shard *recalls* the lease. Each taker commits to take nothing of that series, as it would after a lapse. Once all have, plans may outlast the lease.
  Nothing is withheld before the lease ends, so a short cut costs no more reserve than it did. When the witnesses are back, an empty lease ends the series, and a new one begins.
- **Tests.** `standby.TestAShardThatReachesItsTakersKeepsItsShareWithoutTheWitnesses` and `virtual.TestShardsThatKeepTheirMajoritiesKeepTheirReserve` fail without the fix.
  `standby.TestATakerThatHasNotWaivedALeaseStillEndsItsPlans` and `TestAShareCanBeTakenAgainOnceTheWitnessesAreBack` guard promise 5.
- **Run again.** The least reserve is 101%, and every home keeps a plan.
- **Cost.** After a third of a term without a renewal, the share cannot be taken over until the new series has been renewed, which takes a few seconds.
- **What is left.** A taker that has lost its majority too cannot answer, and may be on the far side of a cut. The plans then still end together: [K61](K61-a-lease-needs-its-witnesses.md).
- **What failed.** Two designs were dropped on paper. Letting the lease lapse early needs no new state, but withholds the share in a cut that the homes would have ridden out.
  Beginning the new series with no empty lease between would let a taker take its part twice, once in each.
- **Attacked.** In two runs on nine real nodes, cuts of 4 to 8 s came again and again under a lease of 12 s, and then a long one. The homes never held over 105%. Only the ceiling was judged.
