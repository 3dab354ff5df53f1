# N3006, R4010, K3017: a node's earlier process, or its old memory, still voted

- **Status.** Mended
- **Found by** testers, on real processes. K3017 had been found by reading.
- **Symptom.** N3006: a node's machine froze, the node was started elsewhere, and the machine thawed. A later partition gave each group two leaders, and 22 to 25 of 40 saved reports were lost.
  R4010: a machine was resumed with its old memory and disk, beside two nodes that had been cut off. The three elected leaders, and 26 of 40 were lost.
- **Cause.** The fence compared only the ids of nodes, and only a start led to a census.
- **Fix.** Processes have generations, and peers refuse an earlier one, which stops. A node whose clock has leapt or lost time takes the census again. [One run votes](../one-run-votes.md) has the rules, and the designs that lost.
- **Tests.** `multiraft.TestAnEarlierProcessStopsAndElectsNobody`, `TestAnOldMemoryElectsNobody`, the rest of `roster_test.go`, and `mesh.TestOnlyTheNodeThatIsPutBackFindsThatItHasLostTime`. Seven safeguards show that they fail without each rule. Both cases now lose nothing on real processes.
- **Cost.** A group waits if two of its nodes fail while a third is paused. A paused node gives up its leaderships. That page has the rest.
