# B1501: late in a turn to less static, a fleet with heaters gives more than either contract

Fixed: see [the tolerance](../tolerance.md). The cause was not the one guessed below. A heater whose step the dip had not reached checked in during it, took a static plan, and responded at once. It came with [B1310](B1310-a-turn-to-less-static-gives-less-than-either.md)'s fix, in place of a larger error on the other side.

- **Found by** a tester of that fix, on five real nodes with no fault, in seven runs of seven.
- **Symptom.** A block turned 600 kW of `droop` into 200 kW of `static`, and half of the homes were heaters. A dip to 49.7 Hz came 16 s into it, where each contract asks for 200 kW. It got 207 kW to 210 kW, with pay factors of 0.48 to 0.90. Dips at 15, 17, 18, 19 and 30 s were paid in full, so the window is short. In virtual time it lasts at least 4 s, and the worst dip got 216 kW.
- **Before the fix,** a dip at 17 s got 171 kW and no pay.
- **The ceiling.** The worst real run is 105.1% of what is asked at that depth. Promise 5 allows that while products are mixed.
- **Likely cause, by reading.** `decision.plannedInProportion` counts a load's step on the droop line in full or not at all, by its level, and scales the batteries' lines. That may count less than the remaining loads give near the depth at which the contracts meet. It has not been traced.
- **To repeat it,** found the cluster under `droop`. If `static` was sold within the last lease, the score's upper bound is that contract's, and hides the error.
- **Test.** `virtual.TestADipLateInATurnWithHeatersIsPaidInFull`.
