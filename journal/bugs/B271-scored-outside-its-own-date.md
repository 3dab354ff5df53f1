# A faulty sensor's report was scored 20 s outside its own date

Said, since it cannot be known: [depth chooses no event](../placing-index.md#depth-and-polls), so such a record says `unplaced`, and some sound homes lose by that.
`settlement.TestDepthAloneChoosesNoEventForAnUndatedReport` passes.

**A sensor that misreads the length too: no fix exists.** Take a home with no date, which answers one of two dips, of 6 s and 20 s, and is off in the other. In one history its sensor sticks in the first, for 14 s more. In the other it is sound, in the second.
It sends the same bytes in both, and the meter and every other home say the same. Calling both `unplaced` would leave unpaid every sound home whose date takes in a second event, which promise 10 forbids where the length tells them apart.
So the record is paid, and says `event_by_length` (`settlement.TestARecordSaysIfOnlyItsLengthChoseItsEvent`).

The third cause's fix has been deleted, and the rest of this page is from before that.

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
    If the two fit different events, the report is `unplaced`. 
  - *Tests.* Four of the eleven cases of `settlement.TestAWellDatedReportShowsHowFarASensorIsOut` failed before. Six of the rest hold reports that must stay unplaced, false trips among them.
  - *Gain.* In the schedule, under order 1, `unplaced` records fell from 21 of 400 to 13, and the checker's findings under `settlement` from 11 to 3. One event's energy was 4.1% short, and `energy` is now kept.
  - *Cost.* One more pass over each home's reports. A report that was placed while its sensor was still sound becomes `unplaced`, if the later error also makes it fit another event. Nothing stored or sent changes its layout.
  - *Not chosen.* To ignore the depth, which pays false trips. To fit only the corrected depth, which moves a report from before the sensor failed. To correct only what fits nothing, which leaves the wrong answer.
- **A fourth cause, fixed.** Each report was dated by itself, though all homes that had the time from one node share its error. So two sensors that stuck in the first dip stayed `unplaced`, and one that read low could be paid in a deeper dip.
  - *Fix.* Where the meter leaves an era's time over 2 s wide, each whole report that its shape places gives an interval for that error. Their median is taken if most homes of that moment agree with it, even with any one left out.
    The records are then folded again, with every report of that era and event dated by it ([offsets.go](../../internal/core/settlement/offsets.go)). The revision stores the offsets, so that `strays` agrees with it.
  - *Tests.* `virtual.TestFaultySensorsArePaidThoughNoClockConnectsTheMetersBoots`, and two cases of `settlement.TestMostHomesDateTheReportOfAFaultySensor`, failed before. The schedule passes under orders 1 to 3.
  - *Cost.* One more reading of the shard's reports, only for such an event. Liars who are most of an era's reporters can misdate the others' loose reports.
  - *Not chosen.* One offset for a whole era. The trace can change its clock within one, so an offset holds for one event.
- **Still open.** A home that had no time, or a very poor one, or that was nearly alone in its era, has no such help. If it has shown no error either, its report is matched as read.
  It is then `unplaced`, or in another event if one of the same length has just that depth. A sound sensor in that other dip sends the same bytes, so no rule can tell the two apart.
  We tried calling both `unplaced`. That mends the marked test, but leaves sound homes unpaid: four cases of `TestPlacing` and two of `TestDepthAloneMovesNoReportFromTheEventThatItsDateNames` fail.
- **Attacked** after the last fix, by another, by reading only. Nothing was found.
