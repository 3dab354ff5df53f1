# N427: an heir that restarted waited for a node that had been removed

Fixed.

- **Found by** a tester of nodes and disks, on real processes.
- **Symptom.** A zone was lost between a seat's passing and the end of its move. The drained node was removed. The heir, which had long been serving, restarted, and the fleet group stopped. No decision helped.
- **Cause.** For as long as a move was open, every start of the heir needed an answer from the leaver or from all four peers. It did not remember having had one, and did not look at the operator's decision. See also [N420](N420-a-restarted-leaver-stops-its-group.md).
- **Fix.** An heir marks its disk before it first takes part, and then restarts like any holder. One with no mark goes on if the leaver is declared stopped, or if the leaver has been removed and the silent peers are declared stopped.
  `cluster remove` is refused while a running heir is still taking over from that node.
- **The same mistake elsewhere.** A [pledge](../pledges.md) could be taken back only from a witness, or by declaring one stopped, and a removed node cannot be named. A witness's removal now ends it.
- **Tests.** In `multiraft`: `TestAnHeirMayRestartWithoutItsLeaverWhileTwoNodesAreDown`, `TestAnyTwoNodesMayBeDeclaredStoppedAfterAPowerCutInAMove` and `TestAPledgeToWitnessesThatAreRemovedEnds`. In `node`: `TestALeaverIsNotRemovedWhileItsHeirTakesOver`. Each fails without the fix.
- **Cost.** A moving seat is silent for one more synced file.
- **What failed.** At first `remove` was also refused while an heir was down. That kept a drained node in the cluster for as long as a zone was lost, for the sake of a seat that already counts as failed.
