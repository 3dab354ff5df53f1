# A load that stopped just before a dip was paid for all of it

- **Status.** Mended for a load that stops, and open for one that drops only some of its power.
- **Found by** a tester of the clients and connectors.
- **Symptom.** Six cars finished charging, and three heaters' thermostats opened, 0.2 s before a dip of 20 s. All were settled in full, 149 kJ a car and 64 kJ a heater, for nothing.
- **Cause.** The baseline was the last reading, up to a second old. The drivers ignored newer news: a charger's `SuspendedEV`, and the power in the look before a relay's first command.
- **Fix.** A load that has shown either is idle until it draws power again. Neither counts in the 5 s after a hand-back, when a load may be on its way back.
- **Tests.** `ocpp.TestOnlyACarThatStoppedByItselfBeforeAResponseIsIdleInIt` and `shelly.TestAHeaterWhoseThermostatOpenedSinceTheLastReadingIsIdle` fail without it. `TestAHeaterThatIsShedAgainBeforeItHasComeOnIsNotIdle` is a guard.
- **Run again.** With the tester's script, all nine are settled nothing, and the car that went on charging is 0.3% short, as before.
- **Cost.** None in time. A load whose stop is not yet shown when the command is sent is paid like one that stops under it ([H121](H121-thermostat-opens-in-a-response.md)). That takes in a relay whose look is over 0.15 s late, and a charger that sends no status.
- **Open: a load that drops some of its power.** Its baseline is still the last reading. A heater that went from 5 to 3 kW, 0.2 s before a dip, reports 65 to 67% too much. With 2 s it is within 2%. By reading, one that rises is underpaid likewise.
  `agent.TestALoadThatDroppedSomePowerJustBeforeADipIsPaidForTheRest` is expected to fail, and did in 1,000 plays of 1,000.
  No fix was tried. A relay's first look has the newer power, but the device would have to change the baseline of a response that has begun. A charger has no status for it, and a sample before the command would delay the response (promise 1).
- **Attacked.** With real agents, the first case passed again. A car and a heater that came back from a response, and stopped 2 s later just before another dip, were settled nothing for it: they are read every 50 ms then. Nothing was found.
