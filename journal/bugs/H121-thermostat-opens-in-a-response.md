# A heater is paid though its thermostat has opened

- **Status.** Open. `journal/bugs.md` had noted it, but the known issues had not.
- **Found by** a tester of the fix of [H116](H116-stop-lost-the-way-back.md), on real processes, in one run.
- **Symptom.** Two heaters' thermostats opened 5 s into a dip of 11 s. One was held to the end, and settled 148% over. The other's agent was stopped just then, and it was settled 104% over. With the thermostat closed, that stop was within 0.2%.
- **Cause.** Behind an open relay the draw is zero either way. For 5 s after the hand-back, no draw is taken for a load that is slow to resume. Since H116 an agent that is stopping counts those 5 s too, as a running one does.
- **No fix was tried.** While the relay is open, the readings are the same as those of a heater that would have stayed on. The last 5 s could be left out once a load has failed to resume, but that would underpay a car that takes longer to wake, so it needs a rule for heaters alone.
- **Test.** `device.TestAHeaterWhoseThermostatOpensInAResponseIsPaidNoFurther` is expected to fail.
