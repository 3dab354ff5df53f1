# B1310: a block that turns droop into less static gives less than either contract

Fixed.

- **Found by** a tester of the core, on five real nodes with simulated batteries and no fault, in three runs of three.
- **Symptom.** A block turned 600 kW of `droop` into 300 kW of `static`. A dip to 49.65 Hz came 9 s into it, where each contract asks for 300 kW. It got 288 kW in one run and 284 kW in another, with pay factors of 0.68 and 0.43. A drawn trace, under a shorter lease, had a factor of 0. A dip 35 s into the block was paid in full.
- **Cause.** `decision.want` and `decision.overfull` went by total watts. While the plans were over the new share, a home that checked in got less of the step than its line gave at that depth. So the fleet truly left its tolerance.
- **Fix.** `decision.inProportion` gives the new product the same part of its share as the earlier one has lost of its own. A load's step on the droop line counts in full if a dip reaches it before the line meets the new share, and otherwise not at all. Every raise still needs room under the ceiling.
- **Tried.** Scaling the loads' steps like the line left errors of 3% to 5.6% with heaters, because the shallow and the deep ones do not leave evenly.
- **Tests.** Without the fix, `virtual.TestADipInATurnToASmallerShareIsPaidInFull` has errors of 6% to 23%, and `shard.TestATurnToASmallerShareStaysBetweenTheTwoContracts` is up to 32% of the new share short. The tester's script now gets 306 kW, and full pay.
- **Cost.** The plans reach the smaller share only as the last homes check in, and no longer halfway through the period.
- **What is left.** The shard goes by watts as before unless it has `Assignment.Leeway`. It has none if the same change makes another region grow, since that must not wait. It also goes by watts while it has lent budget, or loads are still off. See [B1500](B1500-a-turn-by-watts-still-gives-less-than-either.md).
- **Attacked** on five real nodes. The script and its control pass. Turns were played with half of the homes cut off, two nodes killed, three changes within 4 s, and dips before and during them. The homes' valid plans never passed 105% of the largest contract of the last lease, and every change ended. With heaters, a dip late in the turn can get too much: [B1501](B1501-a-turn-with-heaters-overshoots.md).
