# O31: after an accepted loss, a directory's serial is signed twice

- **Status.** Mended. Found by a tester of the fix of [O7](O7-changes-of-nodes-undo-each-other.md), on real processes. That fix brought it in. The node's id was given twice too: [O40](O40-node-key-given-twice.md).
- **Symptom.** Node f is added while two are down. The other three disks are lost, the loss is accepted, and g is added. Both directories had the same serial.
  *Read:* homes that took the first keep f, and do not hear of g until the next change.
- **Cause.** An ordinary change raises the serial by one, from what the cluster holds. The loss took that back, and the authority remembers nothing.
- **Fix.** Each loss in the fleet group adds 100 to the serials that the next directory must skip, up to 500. The cluster refuses those, and the authority skips the most that any confirming node shows.
  A theft or a restore is always more than 500 ahead. So no ordinary change displaces it, whatever a thief claims.
- **On purpose,** homes that heard of a theft which the loss took back take no ordinary change, since that would list the thief. The guide says to replace the thief again.
- **Tests.** `virtual.TestADirectoryAfterAnAcceptedLossIsNewerThanOneThatWasLost` failed before the fix. `fleet.TestAnAcceptedLossBarsTheSerialsThatItMayHaveTakenBack` and `bootstrap.TestNoSkipLiftsAnOrdinaryChangeOverATheft` hold the bounds.
- **Run again.** On real processes g's directory is now 100 above f's.
- **Cost.** `Skip` is new in the fleet config, and `skip` in `GET /v1/keys`.
- **Limits,** which are [O50](O50-second-loss-repeats-a-serial.md). A serial can still come twice if one loss takes back over 100 changes, if six losses come with no change that lasts, or if the survivors of a second loss never heard of the first. Further changes of the nodes move past it.
- **What was ruled out,** by reasoning only. A serial from the clock, even for just the first change after a loss, would have homes trust a thief whose replacement was lost. So would signing the directory again when the loss is accepted.
- **Attacked.** On real processes. The first case passes. In another run the loss took back two changes, and the skip outlasted a blackout. Two nodes that were then added at once were both listed, above the lost serials, and a restore and a further change went above those.
  No serial came twice. The alarm `directory_superseded` stayed on for about a minute after g had been added, though the homes were heard again: a node remembers such a hello for that long. Thefts and the limits above were only read.
