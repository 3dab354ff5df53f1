# A heater is paid though its thermostat has opened

- **Status.** Mended for the time after the hand-back, and open for the time before it.
- **Found by** a tester of the fix of [H116](H116-stop-lost-the-way-back.md), on real processes, in one run.
- **Symptom.** Two heaters' thermostats opened 5 s into a dip of 11 s. One was held to the end, and settled 148% over. The other's agent was stopped just then, and it was settled 104% over. With the thermostat closed, that stop was within 0.2%.
- **Cause.** Behind an open relay the draw is zero either way. For 5 s after the hand-back, no draw is taken for a load that is slow to resume. Since H116 an agent that is stopping counts those 5 s too, as a running one does.
- **Fix.** A heater that stays off for those 5 s is paid nothing from when it should have obeyed the hand-back. Its baseline stays meanwhile, so a late meter costs no response. Cars keep their 5 s.
  The fix's first form underpaid slow heaters: see [H130](H130-slow-heater-underpaid.md). A thermostat that opens just before the command is [H131](H131-load-stopped-just-before-a-dip.md).
- **Test.** `device.TestAHeaterThatStaysOffIsNotPaidAfterItsHandBack`, which fails without it.
- **Run again.** On real processes, once: a heater whose agent was stopped as its thermostat opened, 5 s into a dip, was 2% over, which is 0.1 s, and one that opted out then 3%. A sound one was within 0.5%.
- **Cost.** Such a heater's report can wait up to 5 s. If it is shed again in those 5 s, or cannot be read, or another dip begins, nothing shows its thermostat, and it is paid as before.
- **Open, with proof.** Take two heaters that are held for 6 s, whose thermostats open after 1 s and after 5 s. Both draw nothing from the command on, so both get the same report.
  One delivered five times what the other did, so no figure is within 2% of both. `device.TestNoReadingShowsWhenAThermostatOpenedBehindAnOpenRelay` shows that the draws are the same.
  Closing the relay to look would break the response that was sold, and a thermometer, where there is one, does not say where the thermostat opens. A flag on the record would be a warning, and leave the figure wrong.
  `device.TestAHeaterWhoseThermostatOpensInAResponseIsPaidNoFurther` is expected to fail.
- **Second reader, who did not write the proof: accepted, for less than the known issue.** It shows that no rule is right for every heater: the two give the same draws before, in and after the response, and its test passes.
  But its thermostats open while the element is cold, as when a timer or the sun ends the demand. More often a thermostat *would have* opened, because the tank would have got hot.
  Such a heater comes on after the hand-back, for about as long as it still needed, so later readings do tell 1 s from 5 s. An estimate from those has not been tried.
  It would hold the report back for as long as the response lasted, and water that is drawn meanwhile would spoil it. For that case the bug is open without proof.
- **Attacked.** The first form, by reading, which found H130.
- **Attacked.** The present form, with real agents: a heater that opted out as its thermostat opened, 5 s into a dip, was 2.6% over, which is 0.13 s. Nothing else was found.
