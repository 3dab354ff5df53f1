# S51: one node could choose whom an empty node believes

- **Status.** Mended. Found by a tester of the fix of [S13](S13-what-a-stolen-node-leaves.md#two-retired-identities-forge-a-fleet-config), by reading. A test showed the false names in the authority's decision. The rest follows by reading, and none of it was played on real processes.
- **Symptom.** A retired machine that still answers at an address of the operator's profile lists itself and another retired identity as the members. As the operator accepts a loss, the two can then give an empty node a false fleet config.
- **Cause.** The client took the members from whichever node answered first.
- **Fix.** It asks every node of the profile, and names only those that all who answer list.
- **Test.** `apiserver.TestOneNodeCannotDictateWhomAnEmptyNodeBelieves`, which failed before.
- **Cost.** Accepting a loss takes up to 3 s longer if a node is silent. A false list can still make the decision fail: take that address out of the profile.
- **What is left.** One survivor that has heard of the retirements must be in the profile, and answer.
- **Attacked.** By another, who read it and found no way to add a name. A node that strikes true names out makes the error point to `prearm recover`, not to the profile. No false node was played on real processes;
  the loss of three disks was, with and without a blackout, and the cluster became whole. Earlier, by its author: on real processes, the fixed client made a cluster whole after the loss of three disks: with one of them stopped, after a blackout, and with survivors that differ.
