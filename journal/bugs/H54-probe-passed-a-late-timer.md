# The probe passed a revert timer that took 20 s

- **Status.** Mended.
- **Found by** a tester of the clients and connectors.
- **Symptom.** An inverter that makes any timer at least 20 s was accepted. It exported for 18.7 s after its agent was killed.
- **Cause.** The probe gave all equipment the 20 s that a car may need to wake, and judged only the draw. In service, a timer of up to 20 s was taken for ours of 10 s.
- **Fix.** The equipment must show no command 1 s after the timer is due, and a battery must have resumed 1 s after that. A charger counts as held while it still says `SuspendedEVSE`. In service, a timer of over 11 s is not ours.
- **Tests.** A row of `agent.TestAProbe`, `TestOnlyALoadThatHasBeenLetGoMayBeSlowToResume`, `TestEquipmentThatLengthensItsTimerIsHandedBack` and `ocpp.TestAChargerThatOutstaysItsProfileIsHeld`, which failed before.
- **Run again.** The real probe refuses that inverter, and accepts its control. Cars that take 8 s to wake still pass.
- **Cost.** Equipment whose least timer is between 4 and 10 s is refused, though it would have been safe. A late charger that never says `SuspendedEVSE` cannot be told from a slow car.
- **Attacked.** The real probe again refused that inverter, and accepted its control. The rest was only read, and nothing came of it.
