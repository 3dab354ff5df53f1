# An override at the charger was undone, and a long session could not be stopped

- **Status.** Mended.
- **Found by** the review of 4872d94.
- **Symptom.** The agent paused the car again within 3 s of the owner's "charge now". A `StopTransaction` of over 32 KiB closed the socket, at every reconnection.
- **Cause.** The driver said "held" from its own last command, and not from the charger. The socket had its library's limit on a message.
- **Fix.** A car that has been seen paused, and then draws over 1 kW, is no longer held. A message may have 4 MiB.
- **Tests.** `ocpp.TestACarThatChargesAgainIsNoLongerHeld` and `TestALongSessionCanBeStopped`, which failed before.
- **Run again.** The review's override, with a whole agent, is left alone.
- **Cost.** None. An override before the car has been read as paused is not seen.
- **Attacked.** A tester of this fix ran the review's cases again, and saw by reading that a car which takes seconds to wake is paused again by the next renewal, before it draws anything.
  So a connector that goes from `SuspendedEVSE` to `Charging` or `SuspendedEV` under our profile now counts as overridden too. `ocpp.TestAnOverrideIsSeenBeforeTheCarDraws` failed before. Only a scripted charger has sent those.
- **Attacked again.** A tester of the second fix only read it, and ran its tests. Nothing was found.
