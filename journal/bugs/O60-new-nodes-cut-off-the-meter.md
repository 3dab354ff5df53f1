# O60: moving to new nodes cut off the live meter

- **Status.** Mended.
- **Found by** a tester of the operator's tools, on real processes, at ad17c4c.
- **Symptom.** Five nodes were added, and the old five drained and removed, as the guide says for zones. The meter never posted again, so the next dip made no event.
- **Cause.** The meter learnt the new nodes' addresses for reading their clocks, but posted only to those of its profile. The guide did not say to change that profile.
- **Fix.** While none of the profile's nodes answers, the meter posts to the others that do. It starts again from its profile, so the guide now says to add each new node there.
  Three other lines of the guide that this tester showed to be untrue are corrected.
- **Test.** `client.TestAMeterFollowsTheClusterToNewNodesOnceItsOwnAreGone`.
- **Run again.** The tester's script passes on real processes.
- **Cost.** None.
- **Attacked.** The first script was run again on real processes, and passes. An old node that runs with no quorum broke it: [O61](O61-meter-held-by-a-node-with-no-quorum.md).
