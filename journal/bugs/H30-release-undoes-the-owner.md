# A heater's release undid what its owner had just done

- **Status.** Mended.
- **Found by** a tester of the fixes of H16 and H19.
- **Symptom.** Owners switched six shed heaters off, or on for 20 s, just before the hand-back. With real agents all six were then on for good (promise 7). Two that were switched 2 s earlier were left alone.
- **Cause.** The relay's driver looked before a renewal, but released by its last reading, which may be a second old.
- **Fix.** It looks before a release too.
- **Test.** `shelly.TestAReleaseLeavesWhatTheOwnerHasJustDone`, which failed before.
- **Run again.** All eight heaters end up off.
- **Cost.** A release takes two round trips, not one. What the owner does between the two is still lost.
- **Attacked.** With real agents, one shed heater was switched off in a response, and one on for 20 s. Neither got another command, and both ended off. By reading, a release still goes ahead if its look fails.
- **Second fix.** A release whose look fails sends nothing, and is tried again. `shelly.TestAReleaseWhoseLookFailsWaitsForTheNext` failed before. It was not run with a real agent.
  The cost is that a relay which answers no look is closed by its own timer, up to 10 s later.
