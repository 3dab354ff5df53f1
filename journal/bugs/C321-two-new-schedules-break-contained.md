# Two of 1,500 new schedules break `contained`

- **Status.** The first was the checker's fault, and is fixed. The second has never been brought back, and its likely cause is fixed for all but very large loads.
- **Found by** the audit: seeds 3968200 to 3968299 of all fifteen families, at b3caa983, with goroutines running freely.

| schedule | what the checker says |
|---|---|
| `TestCrowdedSchedules/3968260` | At 37.0 s the north was reported at 84,474 W, though its honest homes had acknowledged 112,490 W. Its liars are rated at 11,040 W |
| `TestHarshSchedules/3968285` | From 99.1 s the south's honest homes were planned for 55,804 W of 67,900 W. Its liars are rated at 3,680 W |

## The crowded schedule

It failed under order 1. Every home lost power for 12.2 s, just over a lease, and all came back together. At 36.97 s the north reported 55 kW, when acknowledgements of 95 kW had been *sent*. It reported 137 kW 0.2 s later.
The checker had used promise 2's upper bound as a lower one. Since def1937a it counts a raise once its acknowledgement is answered, or is 1.5 s old. The same history passes that rule, and three doctored ones fail it. The schedule is kept.

## The harsh schedule

It passed 150 orders, but some came near. In one the south was at 54.8 kW until 93 s, and it is judged from 99 s. The liars had no part in that.
Two honest chargers of 7,360 W in the north were still off after the dip, and had no share. Other homes had filled the plans to 101%, which leaves too little room for either.
So the north had 156 kW in force, and kept 16 kW of the south's loan until they were restored.

**Fix.** While a lender waits, rested batteries give way until such a load fits (`giveWay` in the planner). They take neither the plans nor the floor under 97%.

These are the 12 orders, of 60, in which the south was shortest at 91 s. Each was played once with each build. The south's share is 70 kW, and the north's 140.

| | before | batteries give way | and heed the floor and false responses (chosen) |
|---|---|---|---|
| the south, reported at 91 s | 56 to 65 kW | 66 to 71 | 66 to 71 |
| the south at 99 s, if the run had not ended | 61 to 71 kW | 68 to 71 | 68 to 71 |
| the north's least reported, from 84 s | 137.0 kW | 133.9 | 132.9 |
| runs in which that is under 97% | 0 | 3 | 3 |
| the north's least deliverable power | 98.8% | 99.2% | 99.6% |

So the borrower pays with its slack. We guessed that it fell under 97% because batteries gave way to a second load before the first had acknowledged. The last column refutes that: the guard is right by reading, but gained nothing here. We have not traced those falls.

- **Tests.** `planner.TestARestedBatteryGivesWayToALoadThatHoldsALoan`, and the schedule is kept. The tests of loans and the kept harsh, hand-over and forgetful schedules pass, 71 in all. So do 50 new harsh schedules, and 30 new hand-overs.
- **What is left,** by reading. Nothing gives way to loads whose mean is over the room between 97% and the ceiling, which is 6 to 8% of the borrower's share.
- **The rest is marked** by `planner.TestALenderWaitsForNoLargeLoadOfItsBorrower`, in the planner alone.
