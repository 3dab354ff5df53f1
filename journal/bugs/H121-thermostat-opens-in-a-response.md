# A heater is paid though its thermostat has opened

- **Status.** Fixed as far as it can be known. No reading shows a thermostat behind an open relay, so the heater is paid by the published baseline, and all of its energy is in `assumed_j` (`TestAHeaterWhoseThermostatOpensInAResponseSaysThatItsEnergyIsAssumed`). See [the baseline](../baseline.md). The rest of this page is the history before that.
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
  Such a heater comes on after the hand-back, for about as long as it still needed, so later readings do tell 1 s from 5 s.
- **What failed: bounding the pay by the run-on.** A heater can have gone without no more than it takes between its hand-back and its thermostat's opening. That bound was built into the device, with the report held back for it, and played with 200 heaters that each still needed up to an hour.

  | dip of 10 minutes | no bound, or no wait | the report waits until the bound is known |
  |---|---|---|
  | plain | 8.1% over; 27 homes over | 0.0%; none wrong |
  | three in ten draw water | 8.1% over; 27 over | 1.9% over; 6 over |
  | timers end the heating too | 18.3% over; 55 over | 0.4% over; 31 over, and 31 under |

  So the figure is good, but it comes too late. Every heater kept its report back, for 10 to 17 minutes on average, and was not re-armed meanwhile: it checked in 560 to 990 times. Promise 4 lets no report be kept back through four check-ins.
  A wait that ended 4 s after the release, or at the hand-back if that was later, mended no home. In a dip of 30 s the fleet is within 0.1% without the bound, and was 1.1% short with it where timers ran. It was not kept.
  For this case the bug is open without proof. What is left is to send the report at once and a correction later. That has not been tried: the protocol, the shards and the books all take a saved report's energy as final.
- **Attacked.** The first form, by reading, which found H130.
- **Attacked.** The present form, with real agents: a heater that opted out as its thermostat opened, 5 s into a dip, was 2.6% over, which is 0.13 s. Nothing else was found.
