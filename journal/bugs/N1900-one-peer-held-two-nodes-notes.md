# N1900: after two clean stops, one crash stopped the cluster

Fixed for two stops and one crash. It cost time, and never an answer.

- **Found by** an operator's trial, on five real nodes in three zones.
- **Symptom.** C and D, a zone, were stopped with SIGTERM and lost their memory, as in a reboot. A was killed as they started. Four sound disks waited for A. It was started 40 s later, and all 1,200 leases had lapsed.
- **Cause.** Every node tried its peers in the same order, and passed on all that it held at once. So A had both nodes' [notes](../notes.md), and only B and E were trusted.
- **Fix.** A node first offers each owner's notes by themselves, and a peer refuses that offer if it holds a third node's. The peer decides, since two nodes that stop at the same moment know nothing of each other. What nobody takes so is handed over as before. A note is still in one place at a time.
- **Tests.** `locker.TestNodesThatStopTogetherLeaveTheirNotesWithDifferentPeers`. On real processes, two nodes were rebooted and a third was killed, in a storm or between two. Before, the cluster waited whenever the third held the notes. Now it served within 4 s each time.
- **Cost.** A stop takes a round trip more for each refusal, and up to two seconds more if a peer hangs. With two holders, the loss of any *two* other nodes takes one of them. Before, one such pair in three spared the only holder. We took one crash to be far likelier than two.
- **Left.** If three stop together, the other two must share their notes, and the crash of the one that has two still stops a group.
