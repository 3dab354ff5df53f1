# A silent meter halved a dip's pay

- **Status.** Mended.
- **Found by** the review of 4872d94.
- **Symptom.** 40 s of silence in a dip of 120 s settled 5.6 of 10.8 MJ, and left a second event with every record `missing`. 29 s of silence round the dip's end lost 6.7%.
- **Cause.** Energy was capped by the first event's length and the hole after it. A gap of under 30 s was taken for a straight line.
- **Fix.** The cap runs until the trace shows that every sound sensor has released (`settlement.Spell`), across holes and later events. An activation that runs into a later event is scored there, and its record says `unplaced`. A silence of over 2 s across an event's start or end is listed as unmeasured, and not scored.
- **Tests.** `apiserver.TestEnergyIsSettledThoughTheMeterWasSilentInTheDip`, of which both cases failed before, and `settlement.TestASpellLastsUntilEverySoundSensorHasReleased`.
- **Run again.** That test is the review's case.
- **Cost.** A liar may claim its rating for that longer time. A recording with samples over 2 s apart is not scored on its onset. A revision gains a field.
- **What failed.** Joining the two events was not chosen: the meter may truly have died in one dip and come back in another. A report that began and ended in a silence may be of a dip that nobody saw, so it stays `unplaced` until that is filled.
- **Attacked.** On five real nodes with 600 homes, 35 s of silence in a dip paid the same energy as the whole trace. Tests showed two faults, both now mended.
  A report that began in a brief silence and ran on into the event could be `unplaced` (`settlement.TestAReportThatBeganInABriefSilenceIsOfTheEventThatItRanInto`).
  And a statement could not be closed while a silence at its end was dated ahead of cluster time (`cli.TestAnOperatorsDay`).
- **Attacked again.** The second fix, in 54c747b, was only read, by another tester. That found nothing.
