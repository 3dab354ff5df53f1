# V1193: wasteful loads kept their shares while frequency rested low

Fixed.

- **Found by** `TestSellingSchedules/5`, which is kept.
- **Symptom.** A cut healed while frequency rested at 49.925 Hz. The north then had 53 kW of 63 for 50 s, though its ceiling was full. That was reported.
- **Cause.** Two cars that drew 1.6 and 2.4 kW of 7.4 were heard first, and their headroom took 11 kW of the ceiling. A wasteful load never made way in an activation, though it was not responding. Under FCR-D one lasts as long as the rest. In the next dip they responded, and held that room until they were restored.
- **Fix.** A load that is not responding makes way as in calm, if the shard cannot otherwise cover its budget.
- **Test.** `planner.TestWastefulLoadsMakeWayWhileFrequencyRestsLow` has a floor of 86% without the fix. The first case passes with it.
- **Cost.** In a dip, such a region is short of one more load until another home has taken its room.
- **What failed.** [V805](V805-refilling-an-emptied-region-is-late-or-short.md)'s rule, that such a load waits to be recalled, makes this rarer. It does not take a share away. Since that rule, 48 runs of whole fleets did not show it.
