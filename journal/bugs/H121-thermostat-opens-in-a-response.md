# A heater is paid though its thermostat has opened

- **Status.** Open. `journal/bugs.md` had noted it, but the known issues had not.
- **Found by** a tester of the fix of [H116](H116-stop-lost-the-way-back.md), on real processes, in one run.
- **Symptom.** Two heaters' thermostats opened 5 s into a dip of 11 s. One was held to the end, and settled 148% over. The other's agent was stopped just then, and it was settled 104% over. With the thermostat closed, that stop was within 0.2%.
- **Cause.** Behind an open relay the draw is zero either way. For 5 s after the hand-back, no draw is taken for a load that is slow to resume. Since H116 an agent that is stopping counts those 5 s too, as a running one does.
- **No fix is possible from the readings while the relay is open.** Two heaters that are held for 6 s, and whose thermostats open after 1 s and after 5 s, draw the same throughout. One delivered five times what the other did, so no figure is within 2% of both. A flag on such a record was not tried.
- **Tried, and not merged.** On the branch `late`, a heater is paid nothing once its relay has had time to obey a hand-back. On real processes, once, the stopped one was then 7% over, and the held one still 148%. It is not merged, since the attack below found that it causes new wrong answers, which are still to be mended.
- **Test.** `device.TestAHeaterWhoseThermostatOpensInAResponseIsPaidNoFurther` is expected to fail.
- **Attacked.** The change that pays a heater nothing after its hand-back, only by reading. The probe times how fast a heater goes off, not how fast it comes on. So one whose relay is slower to close than to open is underpaid by the excess, up to 5 s, and nothing says so. That is not mended.
