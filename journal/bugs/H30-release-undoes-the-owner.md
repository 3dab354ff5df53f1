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
- **Second fix.** A release whose look fails sends nothing, and is tried again. With real agents, two heaters that were switched off while the relay answered no look still ended on, because a renewal went ahead too, and set a new timer. So a hold that was answered is not renewed without a look either.
  - *Tests.* `shelly.TestAReleaseWhoseLookFailsWaitsForTheNext` and `TestARenewalWhoseLookFailsLeavesAHeaterThatItsOwnerHasSwitchedOff` fail without it.
  - *Run again.* With no look answered for 2 s or 8 s, both heaters stay off, and two that nobody touched end on.
  - *Cost.* A relay that answers no look is closed by its own timer, within 10 s of the last renewal. That may be later than the release, or before it.
- **Attacked,** by another, by reading only. No harm was seen in the second fix. The agent ends a response after 3 s with no reading, before the relay's timer can run out, so a heater that came on again is not paid for a gap. A response's first command still goes ahead if its look fails.
