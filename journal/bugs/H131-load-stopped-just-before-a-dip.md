# A load that stopped just before a dip was paid for all of it

- **Status.** Mended.
- **Found by** a tester of the clients and connectors.
- **Symptom.** Six cars finished charging, and three heaters' thermostats opened, 0.2 s before a dip of 20 s. All were settled in full, 149 kJ a car and 64 kJ a heater, for nothing.
- **Cause.** The baseline was the last reading, up to a second old. The drivers ignored newer news: a charger's `SuspendedEV`, and the power in the look before a relay's first command.
- **Fix.** A load that has shown either is idle until it draws power again. Neither counts in the 5 s after a hand-back, when a load may be on its way back.
- **Tests.** `ocpp.TestOnlyACarThatStoppedByItselfBeforeAResponseIsIdleInIt` and `shelly.TestAHeaterWhoseThermostatOpenedSinceTheLastReadingIsIdle` fail without it. `TestAHeaterThatIsShedAgainBeforeItHasComeOnIsNotIdle` is a guard.
- **Run again.** With the tester's script, all nine are settled nothing, and the car that went on charging is 0.3% short, as before.
- **Cost.** None in time. A load whose stop is not yet shown when the command is sent is paid like one that stops under it ([H121](H121-thermostat-opens-in-a-response.md)). That takes in a relay whose look is over 0.15 s late, and a charger that sends no status.
