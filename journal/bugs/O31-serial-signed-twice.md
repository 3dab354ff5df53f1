# O31: after an accepted loss, a directory's serial is signed twice

- **Status.** Open. Found by a tester of the fix of [O7](O7-changes-of-nodes-undo-each-other.md), on real processes. That fix brought it in, and is kept, since O7 had homes trust a stolen node.
- **Symptom.** Node f is added while two are down. The other three disks are lost, the loss is accepted, and g is added. Both directories have the same serial, and both nodes the same id.
  *Read:* homes that took the first keep f, and do not hear of g until the next change. If the lost change told of a theft, they take no ordinary change until the next theft or restore.
- **Cause.** An ordinary change raises the serial by one, from what the cluster holds. The loss took that back, and the authority remembers nothing.
- **Test.** `virtual.TestADirectoryAfterAnAcceptedLossIsNewerThanOneThatWasLost` is expected to fail.
- **Way round.** *Read:* after an accepted loss, first repeat the lost changes of the nodes, in their order.
- **What was ruled out,** by reasoning only. A serial from the clock brings O7 back. Signing the directory again when the loss is accepted would have homes trust a thief whose replacement was lost.
- **What is left to try.** Note in the fleet config the epoch in which its directory was signed, and let the first change of a later epoch take its serial from the clock.
