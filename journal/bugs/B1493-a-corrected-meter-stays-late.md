# B1493: dips keep a fast meter's error after its clock is set, with no alarm

Fixed. When the meter is set back by up to a minute, the end of the trace moves back by the step, with its open events. [More](../placing-index.md#a-meter-that-is-set). [Some of it is still open](#still-open).
If an event that cannot move is too near the end for that, because it is closed or the meter was fast from its first post, dips keep the error until there has been enough calm, as below.
Each such statement says how late it may be (`maybe_late_s`), which is how far the trace shifted its samples. It says "may", since a right meter that goes slow looks the same.
The events from before the step say so too, by the first step back after them. An open revision is then outdated, and the next has the figure. A closed one never changes, so the event itself has it as well.
`apiserver.TestAStatementSaysThatItKeepsTheErrorOfAMeterThatWasSet` and `settlement.TestADipSaysHowFarItsClockWasLaterSetBack` play those cases.

| how far back a step counts | |
|---|---|
| The sum of all later steps | A meter that drifts and is set each day would make a dip of last month half a minute late |
| The largest of them | One wrong step, undone a minute later, would mark every earlier dip for good |
| **The first step back, unless the next undoes it** | Chosen. A step across a restart is measured once, as the run begins, since later readings of the nodes' clocks would add their drift |

Moving those events is no fix. A meter that was fast from the start, and one that was right until a wrong step, post the same samples. Only the nodes' clocks could tell them apart, and those may be as wrong.

- **Found by** a tester of the score, on five real nodes with a real agent and meter, in two runs of two.
- **Symptom.** The meter was 50 s fast for 15 s, and was then set right. Four dips followed, with at most 40 s of calm between them. Each event was 50 s late, the last over 100 s after the correction. That breaks promise 24.
  Each statement's `clock` was `measured`. No alarm was recorded, and `prearm status` had no warning afterwards. The home's records were right. With 75 s of calm first, all four times were right.
- **Cause.** The trace takes a clock that was set back only after calm that lasts as long as the step. A dip before then is dated by the old clock (`Meter.atTheEnd`), and the wait begins again. Nothing tells the operator that the trace's clock and the meter's differ.
- **A possible fix.** Keeping the dip's length matters more than its date, so warn while they differ, and say so in the statement.
- **Test.** `settlement.TestADipSoonAfterAFastMeterIsSetHasItsTrueTime` and `TestDipsHaveTheirTrueTimesOnceAMeterIsSet`.

## Still open

A dip keeps the error of a meter that has since been set. Mending it means moving events that may be closed. `apiserver.TestADipLosesTheErrorOfAMeterThatWasSet` shows it, and is marked as expected to fail.
