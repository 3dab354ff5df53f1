# C1960: a plan lost its room in its lease's last millisecond

Fixed.

- **Found by** `shard.TestTheBoundsHoldWhateverHappens/623`, while [another quota for heaters](../droop.md#more-falls-than-sheddings) was tried. That only changed the run's course.
- **Symptom.** Plans for 2,765 W were in force, and the ceiling counted 1,750.
- **Cause.** A request waited for 9.1 s, and its plan arrived with 0.9 ms to run. The protocol rounds what is left down, so the acknowledgement named a curve and no time. The ledger took that for no plan, and freed its room at once.
  A dip in that millisecond would have begun a response that nothing counted.
- **Fix.** A plan that is named with its curve counts, whatever is left. It then leaves the ceiling on evidence of calm, as any other does. Rounding up in the device would have left out makers' firmware.
- **What failed.** We first mended only the ledger, and tested only that. The shard had already dropped the curve, so the run that found it still failed.
- **Tests.** `ledger.TestAPlanWithUnderAMillisecondLeftKeepsItsRoom` and `shard.TestAPlanThatIsAcknowledgedInItsLastMillisecondIsInTheCeiling`.
