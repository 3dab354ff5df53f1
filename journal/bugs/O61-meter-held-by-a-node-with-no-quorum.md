# O61: one old node with no quorum kept the meter from the new ones

- **Status.** Mended.
- **Found by** a tester of the fix of O60, on real processes, at e76cecf.
- **Symptom.** Of the meter's profile one node was left, and it could not reach the other four. The meter posted to none of those, and a dip had made no event 45 s later. With that node down instead, it did.
- **Cause.** [O60](O60-new-nodes-cut-off-the-meter.md)'s fix turned to other nodes only if none of the profile's gave its clock. A node gives that without a quorum.
- **Fix.** The meter posts to any node that gives its clock, and tries the profile's first.
- **Test.** `client.TestAMeterPostsToNewNodesWhileItsOwnHaveNoQuorum` fails without it.
- **Run again.** The same script on real processes: the dip made its event.
- **Cost.** None.
- **Attacked.** By reading, and by the first script on real processes. Nothing was found.
