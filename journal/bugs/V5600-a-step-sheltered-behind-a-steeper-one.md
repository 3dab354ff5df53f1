# V5600: after a line shrank, a step sheltered behind a steeper one

- **Status.** Mended
- **Found by** a fault schedule, the staircase of Block 4, once another change had redrawn its order. The rule at fault is in the release.
- **Symptom.** A `droop` contract shrank from 100 kW to 60, and one region was cut off 7 s later. A lease after the change, valid plans came to 53.7 kW at 49.55 Hz, where promise 5 allows 52.5.
- **Cause.** Dropping shares lowers a staircase's total and not its slope, so each load moves deeper at its check-in. But a load stayed where it was if it made the staircase no steeper than the others did.
  A heater at level 5 was so renewed for a whole lease, beside one at level 2. That one then moved, and the cut came before the first was answered again.
- **Fix.** While a shard is over its ceiling, a step is renewed only at a level where it fits beside all the others as they stand. So the renewed plans fit, whichever loads have been heard. Loads in a dip already had that rule.
- **Tests.** `planner.TestTheStepsThatAreRenewedFitASmallerLineInAnyOrder`, and `virtual.TestAStaircaseThatIsCutOffAsItShrinksFitsTheNewLine`, of whose six plays one fails without the fix.
- **Cost.** The first loads to check in go deeper than they would have, and may move up again later.
- **What is left.** The others are counted where they were last sent. A lost reply can leave one of them at its last level, which was itself judged so, but not beside the later moves. No play has shown that to matter.
