# A faulty sensor's report was scored 20 s outside its own date

- **Status.** Fixed. The schedule that showed it still fails, for a reason that is given last.
- **Found by** reading the placements of `TestRebootSchedules/5200032`, under order 1 at d483b892.
- **Cause.** A report's neighbours can narrow its loose date. If its shape then fits nothing, it goes to the event that holds the whole of that date. But it kept the best guess from before the narrowing, so its power was charted outside the event.
- **Fix.** The guess is held within the date. (`settlement.TestAReportIsScoredWithinTheDateThatItsNeighbourLeavesIt`)
- **What remains.** In that schedule the meter's clock was 20 s slow, and it then rebooted, so dates were loose. Two sensors read 0.05 Hz low, which is 0.01 Hz more than a depth may be out.
  Their reports fitted no event, and are `unplaced`, where the checker holds that the clocks dated them. Ignoring the depth would place them, but would also pay a false trip of the right length. We left them unpaid and listed.
  Traced again later: the evidence has no tie of the meter's first boot, since the import replaced every sample of that boot, and the nodes rebooted while the meter was off. Three of the four dates have no earlier bound at all, so the shape is the only clue.
- **A second cause, fixed.** In `TestRebootSchedules/7100036` at 7e550b08, a sensor that read low crossed before the meter did. Its loose date ended 43 ms before the event, and a loss of power had cut the report short.
  Such a report's shape is tried only within its date, and that narrower span was also used to find an event that holds the whole date. (`settlement.TestAPartOfADipIsOfTheEventThatItsLooseDateAllButMeets`)
