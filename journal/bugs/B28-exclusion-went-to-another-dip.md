# An exclusion went to another dip

- **Status.** Mended.
- **Found by** a tester of the operator's tools, in the fix of B20.
- **Symptom.** Two dips were 40 s apart, on a meter that was 40 s slow, and a home was left out of the first. After the true recording it was left out of the second instead, and nothing said so.
- **Cause.** An old event kept whatever dip overlapped it, and only the rest were paired in order.
- **Fix.** If a replacement both withdraws and shows events, and any near it has exclusions, overlap and order must agree on every pair. Otherwise it is refused, and says to put the devices back and leave them out again. Order alone would not do: the same events come of a false dip before a true one, and a hidden dip after it. The audit log names each pair whose exclusions a replacement moves.
- **Test.** `fleet.TestAnExclusionIsNotGivenToADipThatTakesAnothersPlace`, which failed before.
- **Run again.** In the tester's script the replacement is refused, and the exclusion stays with the first dip.
- **Cost.** The operator redoes such exclusions by hand. One false event that is replaced by one true dip still hands its exclusions on, now with a line in the audit log.
- **Attacked.** On real nodes, two dips 120 s apart are refused for a meter that is 120 s slow.
  Another tester ran the first case again, and it is refused. If only the later part of a slow meter's time is replaced, a true dip that lands on an old event takes its exclusions, since that looks like a dip that the meter missed.
- **Second fix.** That was true, and so was its mirror, where only the earlier part is replaced. A replacement that overwrites an event with exclusions is now refused if it shows or withdraws any other.
  `fleet.TestAnExclusionIsNotGivenToAnotherDipByReplacingAPartOfTheWrongTime` failed before. The cost is that a missed or false dip beside such an event must be replaced by itself, or the devices put back first.
- **What that left.** If the replaced period holds only the old event, and another dip truly lay just there, the command is the one that puts a better recording in the place of a meter whose clock was right. That must keep the exclusions. For two like dips the samples are the same too, so nothing tells the two apart.
- **Attacked again,** by reading and by its tests. Nothing was found. The proof holds for the command as it is. Refusing every replacement of an event with exclusions would end the remainder, at the cost of redoing them each time.
- **Third fix.** That is now done, and the pairing of dips is gone. No trace within 35 s of an event that leaves out devices can be replaced or erased. The refusal names the event, and the way on.
  - *Tests.* `fleet.TestAnExclusionIsNotGivenToALikeDipThatIsReplacedAlone` has lost its mark. It, and three tests that wanted a replacement to carry exclusions along, now want it refused with nothing changed, and taken once the device is put back.
  - *Run again.* On real processes a short recording that moves two dips is refused, and the way on leaves the home out of the right one.
  - *Cost.* Exclusions no longer follow a dip through a replacement. The operator puts each device back, and leaves it out again. Until then it is in that event's open revisions.
- **A bug that the third fix caused,** seen in the promise check's `meter` trial, with seed 1703485. A gap that a rebooted meter had left could not be filled by a replacement if an event within 35 s left out a device.
  Now one request is refused only if it overwrites a sample within 5 s of that event. A second reader showed that the event's own samples were too few, and that a recording in parts must keep the wider rule. Filling a gap can do no more than a plain import. `fleet.TestAGapBesideAnEventThatLeavesOutADeviceCanBeFilled` failed before.
- **Seen again** in the `meter` trial, with seed 60611437, on a very busy machine. The audit log has one replacement three times: the simulator waits only 2 s for it, and sent it again though it had landed.
  A device was then left out of the event that it showed, so every later copy was refused, and the trial was not judged. The refusal is the one above, and the trace was already right.
