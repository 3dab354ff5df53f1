# A fleet that stopped after the sustain time was scored as if it had failed

Fixed.

- **See also.** An attack on real nodes showed two cases that it does not cover: [B233](B233-sustain-time-from-an-unseen-crossing.md) and [B235](B235-a-declaration-names-no-sustain-time.md).
- **Found by** a tester of the fix of [B200](B200-static-share-owed-before-it-triggered.md), on five real nodes, with no fault.
- **Symptom.** 250 homes had sold 300 kW for 20 s, and a dip lasted 50 s. They gave it for that time, and then handed load back as they must. In two runs the error was 51% and 48%, and the pay factor 0. With a sustain time of 15 minutes it was 1.
- **Cause.** The books did not keep the sustain time, so the share was owed until the release.
- **Fix.** The books keep it with each schedule, and a revision has the one at its crossing. Nothing is owed from the end of an activation's sustain time until its release. The band's upper edge is as it was.
- **Tests.** `settlement.TestAResponseIsOwedForTheSustainTimeAndNoLonger` and `fleet.TestAnEventHasTheSustainTimeOfItsCrossing`. Neither builds without the fix; the runs above are what showed the old answer.
- **Run again.** That case, once: an error of 3.5%, and a factor of 0.87. That error is the peak of 311 kW, which is over the share.
- **Cost.** The books' format changed. A share that is added in the event is owed only until the first sustain time ends. A declaration names no sustain time, so in forgotten time the last one that was kept is used.

## Too much power after the sustain time

- **Symptom.** That is still an error. With 1,200 homes, spare ones took over from those that stopped, while chargers took up to 3 s to resume. In four runs the peak was 108% to 113% of the share, and the factor 0, with the fix (one run) as without.
  In the one run whose homes' own record was read, once a second, the excess was truly delivered, and their setpoints stayed under 104%. So that score is true. A later tester saw 106%.
- **Cause.** A charger's response left the ceiling as soon as it was handed back, though its car had yet to draw.
- **Fix.** In a dip it keeps its room for 3 s more (`ledger/resuming.go`), and the planner counts that power as covering the share. This is in the ledger, so it holds for released agents too.
- **Test.** `virtual.TestADipGetsNoExcessWhileCarsResume`. The dip gets 103.0%.
- **What failed.** Keeping the room alone gave 104.4%, which still loses pay: the planner saw a gap, and for a gap it fills the ceiling.
- **Cost.** A car that stops in a dip may be replaced 3 s later, and less is reported meanwhile. One that takes longer to resume is not covered.
