# A load that stopped just before a dip was paid for all of it

- **Status.** Mended. A change that no meter has shown by the command is [H121](H121-thermostat-opens-in-a-response.md).
- **Found by** a tester of the clients and connectors.
- **Symptom.** Six cars finished charging, and three heaters' thermostats opened, 0.2 s before a dip of 20 s. All were settled in full, 149 kJ a car and 64 kJ a heater, for nothing.
- **Cause.** The baseline was the last reading, up to a second old. The drivers ignored newer news: a charger's `SuspendedEV`, and the power in the look before a relay's first command.
- **Fix.** A load that has shown either is idle until it draws power again. Neither counts in the 5 s after a hand-back, when a load may be on its way back.
- **Tests.** `ocpp.TestOnlyACarThatStoppedByItselfBeforeAResponseIsIdleInIt` and `shelly.TestAHeaterWhoseThermostatOpenedSinceTheLastReadingIsIdle` fail without it. `TestAHeaterThatIsShedAgainBeforeItHasComeOnIsNotIdle` is a guard.
- **Run again.** With the tester's script, all nine are settled nothing, and the car that went on charging is 0.3% short, as before.
- **Cost.** None in time. A load whose stop is not yet shown when the command is sent is paid like one that stops under it ([H121](H121-thermostat-opens-in-a-response.md)). That takes in a relay whose look is over 0.15 s late, and a charger that sends no status.
- **A load that dropped only some of its power** still had the last reading as its baseline. A heater that went from 5 to 3 kW, 0.2 s before a dip, reported 65 to 67% too much, and one that rose too little.
- **Second fix.** The median follows a dip two readings after the first that shows it. So a load is read at once, and then at 20 Hz, from the first reading of frequency under 49.82 Hz. If a read is still on its way when the response is due, the command waits behind it, as ever, and that reading becomes the baseline.
  - *Tests.* `agent.TestALoadThatDroppedSomePowerJustBeforeADipIsPaidForTheRest` was expected to fail, and passes. `TestALoadIsPaidForWhatItDrewAsTheDipBegan` has falls and rises, with reads of up to 0.25 s. `TestALoadIsReadOftenOnlyWhileFrequencyIsLow` bounds the reads.
  - *Run again.* With real agents and nodes, three cars went from 7 to 5 kW, 0.2 s before a dip of 10 s. Before, two were settled 40% over. Now all three are within 0.5% of one that had been read in time, and a car and a heater that did not change are within 0.5% of what they had.
  - *Cost.* A load's command now often waits behind a read, which the probe has always allowed for. In that one run, on a busy machine, cars stopped after 0.20 s and not 0.17 s, and the heater after 0.12 s and not 0.14 s. A load whose slow read shows no draw at all is handed back at once, and is not shed if it starts later in that dip.
- **Attacked,** the first fix. With real agents, the first case passed again. A car and a heater that came back from a response, and stopped 2 s later just before another dip, were settled nothing for it: they are read every 50 ms then. Nothing was found.

The newest change here, made after 5a52152, has not been attacked.
