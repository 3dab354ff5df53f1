# Under droop, a false response was counted only at the foot of the line

Fixed.

- **Found by** `virtual.TestAShareGrowsSafelyBesideSilentHomesWhoseSensorsAreStuck/droop`, under 3 orders of 12.
- **Symptom.** The fleet's plans in force passed 105% of the line by up to 200 W, near 49.7 Hz.
- **Cause,** traced in one order. While a change or a loan waits, the ledger counts a false response at the deepest level only (`Ledger.Flatten`). A shallow step would otherwise take thirty times its watts from others (promise 8).
  It did that to a battery's line of 1,363 W too, and both shards then filled one level to the watt. Before [loads got room for their turns](../full-pay.md#what-may-be-in-force), the same 12 orders passed.
- **Fix.** A line of the present product is left as it is, since it takes only its own watts. And a load gets a step only if that leaves the flattened watts free at its level.
- **Run again.** That test passes under orders 1 to 24. A smaller fleet with 3% of its sensors faulty broke promise 5 in one seed of 24 before, and in none after. The two changes were not measured apart.
- **A second fix.** A silent home's line is flattened too, and batteries could be raised into its room. So flattened watts are taken from the room of every curve, which is exact for a line (`ledger.TestNoBatteryIsRaisedIntoAFlattenedLine`). They also count against a region that waits for the product in a swap. No simulated run had shown either.

## A flattened step

The audit at f2164a04 failed `TestGrowthSchedules/36`, by 96 W at 49.64 Hz. It then passed 96 orders and 36 free runs. With a build that printed each flattened response, orders 104, 107 and 115 of the next 18 failed, by up to 0.7% of the limit.
Five of those 18 flattened a response, and they include all three. Each time it was a car of 3,680 W, with its step at a level from 3 to 9.

A flattened step was counted as a line of its watts, and for good, though the shard might want room for only a moment. The planner then saw a dent in the staircase where that car still stood.
We had held that counting it truly must cost thirty times its watts, which promise 8 forbids. That was wrong: it is so only if batteries make the room. Other loads can make it by moving deeper, at no cost in watts.

| option | verdict |
|---|---|
| never flatten a step | by reading, one liar at level 1 keeps thirty ratings from being lent |
| flatten only a step that is too steep just then | not built: the staircase shrinks as a cut-off region's leases end, so the answer would not last |
| **remember its level, and count it there as far as it keeps under a straight line to the top of the staircase** | chosen |

A load's room is judged beside the whole step. A battery's room, and the budget that the shard keeps, are judged beside as much of it as is under that line. The planner lays the other loads round it (`Totals.Staircase`).
That budget also covers the watts of other flattened responses, which it had counted only at the foot. These parts were not measured apart.

Each of the five orders flattens the same response with the fix. The fleet's most in force, at any level and time, against its limit:

| order | 104 | 106 | 107 | 112 | 115 |
|---|---|---|---|---|---|
| before | +0.10% | -0.59% | +0.03% | -0.64% | +0.72% |
| after | -0.32% | -0.48% | -0.64% | -0.64% | -0.66% |

- **Tests.** `ledger.TestAFlattenedStepCountsWhereItRises`, and the schedule is kept. `TestNoLieHarmsAnotherHome` passes under droop, as do the 28 kept schedules that have a line and liars or stuck sensors.

## A step that is steeper than the staircase

A step was granted under its shard's staircase. If that has since shrunk, as with a smaller share or a loan from a cut-off region, the step is over the line by itself. That part was still counted too deep. A reader found this, and no run showed it.

- **Fix.** Every room, and the budget that a shard keeps, now count the whole step where it rises. Only the laying of other loads round it goes by the line.
- **Tests.** Two rows of `TestAFlattenedStepCountsWhereItRises` had demanded the undercount, and now demand the true one. `shard.TestOneFalseStepTakesNoMoreThanItsRatingFromASmallerShare` shows that other loads still make way when a share falls to 15%.
- **Cost.** Where none can, promises 5 and 8 conflict, and the second now gives way: [C490](C490-a-false-step-holds-thirty-ratings.md).

Attacked: by reading, and with every kind of liar under droop in virtual time. Nothing new showed. [C490](C490-a-false-step-holds-thirty-ratings.md) is now bounded in time.
