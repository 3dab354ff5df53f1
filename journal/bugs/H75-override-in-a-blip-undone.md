# An override at a charger was undone, and paid, if its link was away

- **Status.** Mended.
- **Found by** a tester of the fix of H55.
- **Symptom.** A charger's link was away for 1.5 s of a response, and its owner overrode the pause meanwhile. The agent paused the car again for the rest of the dip, and was paid for the gap: 101 kJ for 90. Four of four did so, with real agents.
- **Cause.** A renewal that had failed was sent again before any reading. That hid the override, so the next reading showed a response that had gone on ([H55](H55-blip-not-paid.md)). The other two drivers look before each renewal.
- **Fix.** After a reading or a command has failed, a renewal first reads the charger. If it is no longer held, the profile is cleared and the response ends.
- **Tests.** `ocpp.TestAnOverrideWhileTheChargerWasUnreadIsNotUndone`, which failed before.
- **Run again.** All four cars go on charging, and are settled as one that is overridden with no blip. One that stayed held is 0.1% short.
- **Cost.** One more sample after a failure.
- **Attacked.** With real agents and nodes: 12 chargers, whose link dropped or hung for 1.5 s at three points between renewals, with and without statuses. Every override stood, twice, but for one.
  That car took 2.5 s to wake, and its emulator never sent the status that showed the override, so nothing told it from a held one. What is paid for such a gap is in [H55](H55-blip-not-paid.md).
