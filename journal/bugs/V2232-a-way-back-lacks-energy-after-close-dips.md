# V2232: a way back lacks energy after close dips

- **Status.** Mended
- **Found by** drawing turns, dips and cuts around [V2230](V2230-a-region-refills-beside-loads-that-are-off.md). It showed in 4 of 80 plays, and all four fail without that bug's fixes too.
- **Symptom.** Each play turns from `static` to `nordic-fcr-d-up-static` after a dip, and has further short dips. One to five homes then have a record whose energy on the way back is up to 9.4% under the least that the checker allows.
  In the test's scenario, which has no fault, one record has 54,143 J where the home gave 56,660 to 63,121 J. The checker found nothing wrong with any event's own energy.
- **Cause.** The record was wrong, and the checker right. A battery that still holds an earlier dip's larger response steps down once on its way back, and its report gives only the mean of that whole way.
  The next crossing ends a way back. Settlement shortened its time and kept the mean, though the time that is left is the early, higher part.
- **Fix.** The next report begins with the power that was left at its crossing. If that is above the mean, the step had not come, and it is the power throughout. Otherwise it is the power for the time that was cut off, and the rest is the energy. See `meanWayBack`.
- **Not chosen.** The step's time could be added to the protocol. That would not mend reports of agents that are already in homes, and two reports hold enough.
- **Cost.** None in time or bytes. `way_back_j` can rise in a new revision, and is not paid. If either report has only its mean power, or the home stopped early, the figure is still the plan's. `way_back_mw` still shows each way back at its mean.
- **Tests.** `settlement.TestAWayBackThatStepsDownHasTheEnergyOfThePartThatLasted`, and the scenario in `virtual.TestAWayBackThatTheNextDipEndsHasItsTrueEnergy`.
