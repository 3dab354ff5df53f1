# A load that wanted no power was paid for some seconds more

- **Status.** Mended.
- **Found by** a tester of the clients and connectors.
- **Symptom.** A car left, in a dip, a charger whose samples name no transaction: 132.7 kJ were settled for 70.8. A heater that its owner turned off got 47.9 kJ for 30.3.
- **Cause.** Neither driver said that the load was idle, so its draw of nothing counted as delivered.
- **Fix.** A connector that is `Available` or `Finishing`, and draws nothing, is idle. So is a relay that is off with no timer.
- **Tests.** `ocpp.TestACarThatHasLeftIsIdleThoughSamplesNameNoTransaction` and `shelly.TestAHeaterThatTheOwnerTurnedOffIsIdle`, which failed before.
- **Run again.** The car is settled 73.3 kJ, and its control 73.1. The heater is settled 31.3 kJ.
- **Cost.** None. The equipment is read once a second, so up to a second is still paid.
- **Attacked.** By reading, and by the first case again with real agents: 72.9 kJ for the car and its control, and 31.3 kJ for the heater. Nothing was found.
