# A faulty sensor's report was scored 20 s outside its own date

- **Status.** Three causes are fixed. The schedule that showed it still fails for two stuck sensors: see the end.
- **Found by** reading the placements of `TestRebootSchedules/5200032`, under order 1 at d483b892.
- **Cause.** A report's neighbours can narrow its loose date. If its shape then fits nothing, it goes to the event that holds the whole of that date. But it kept the best guess from before the narrowing, so its power was charted outside the event.
- **Fix.** The guess is held within the date. (`settlement.TestAReportIsScoredWithinTheDateThatItsNeighbourLeavesIt`)
- **What remained.** In that schedule the meter's clock was 20 s slow, and it then rebooted, so dates were loose. Two sensors read 0.05 Hz low, which is 0.01 Hz more than a depth may be out.
  Their reports fitted no event, and are `unplaced`, where the checker holds that the clocks dated them. Ignoring the depth would place them, but would also pay a false trip of the right length. We left them unpaid and listed.
  Traced again later: the evidence has no tie of the meter's first boot, since the import replaced every sample of that boot, and the nodes rebooted while the meter was off. Three of the four dates have no earlier bound at all, so the shape is the only clue.
- **A second cause, fixed.** In `TestRebootSchedules/7100036` at 7e550b08, a sensor that read low crossed before the meter did. Its loose date ended 43 ms before the event, and a loss of power had cut the report short.
  Such a report's shape is tried only within its date, and that narrower span was also used to find an event that holds the whole date. (`settlement.TestAPartOfADipIsOfTheEventThatItsLooseDateAllButMeets`)
- **A third cause, fixed.** That is "what remained", above. Both homes also had a well-dated report of a later dip, whose depth of 200 mHz they read as 256 and 257. So the error was known, and nothing used it.
  The same gap gave a wrong answer, which the new test found: if a deeper dip of the same length lay within the loose date, the report was paid in that one.
  - *Fix.* A report of a whole dip, with a good date and the right length, shows how far its sensor is out. If that is more than a sound one can be, the home's loosely dated reports are fitted both as read and as corrected, since the sensor may have failed in between.
    If the two fit different events, the report is `unplaced`. ([misread.go](../../internal/core/settlement/misread.go))
  - *Tests.* Four of the eleven cases of `settlement.TestAWellDatedReportShowsHowFarASensorIsOut` failed before. Six of the rest hold reports that must stay unplaced, false trips among them.
  - *Gain.* In the schedule, under order 1, `unplaced` records fell from 21 of 400 to 13, and the checker's findings under `settlement` from 11 to 3. One event's energy was 4.1% short, and `energy` is now kept.
  - *Cost.* One more pass over each home's reports. A report that was placed while its sensor was still sound becomes `unplaced`, if the later error also makes it fit another event. Nothing stored or sent changes its layout.
  - *Not chosen.* To ignore the depth, which pays false trips. To fit only the corrected depth, which moves a report from before the sensor failed. To correct only what fits nothing, which leaves the wrong answer.
- **Still open.** A home with no such report has shown no error, so its loosely dated reports are matched as read. They are then `unplaced`, or in another event if one of the same length has just that depth.
  The schedule's last findings are two sensors that stuck in the first dip. Each sent 30 s or more of a 2 s dip, with no earlier bound on its date. A sensor that stuck before the dip, under clocks that were out by as much, sends the same, so `unplaced` is the true answer.
  The checker wants them placed, because the meter's first boot read the nodes' clocks and once had the right time. The cluster cannot know that it had, since the import replaced all that it posted.
  Matching the replaced samples against the import could give that boot's error. We did not build that, and left the checker as strict as it was.
  `virtual.TestFaultySensorsArePaidThoughNoClockConnectsTheMetersBoots` plays the schedule. It is marked to fail for `settlement`, and for no other promise.
