# A renewal turned off a heater that its owner had just switched on

- **Status.** Mended.
- **Found by** a tester of the clients and connectors.
- **Symptom.** The owner switched it on between the agent's reading and its renewal. It was off again for the rest of the dip.
- **Cause.** The look before a renewal did not take "on, with no timer" for an override, since a hold that was lost looks the same.
- **Fix.** The driver knows until when a hold that was answered runs. In that time a relay that is on has been overridden. If only the renewal's own answer shows that, the relay is switched on again at once.
- **Tests.** `shelly.TestARenewalLeavesAHeaterThatTheOwnerHasSwitchedOn`, which failed before.
- **Run again.** The real agent writes nothing more, and the heater stays on.
- **Cost.** A press between the look and the command is undone for one round trip.
- **Attacked.** With real agents: the first case, and a press while the link was away for 1.5 s over a renewal. The heater stayed on each time.
