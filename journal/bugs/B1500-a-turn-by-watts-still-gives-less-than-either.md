# B1500: a turn to less static still gives less than either contract, beside a growing region or a loan

Fixed: every shard now turns by depth, beside growth and loans too. See [the tolerance](../tolerance.md), which also says what is left. These are the cases that [B1310](B1310-a-turn-to-less-static-gives-less-than-either.md)'s fix leaves.

- **Found by** a tester of that fix, on five real nodes with simulated batteries.
- **Symptom, beside a growing region.** A block turned north's 600 kW of `droop` into 200 kW of `static`, and raised south from 3 kW to 4 kW. A dip to 49.7 Hz came 13 s into it, where each of north's contracts asks for 200 kW. The fleet gave 192 kW and 189 kW in two runs, with pay factors of 0.59 and 0.26. No fault was played. With south's share unchanged, the dip was paid in full.
- **Symptom, with a loan.** 40% of north's homes had been without power for over a lease, so south covered 75 kW. A block turned 900 kW of `droop` into 300 kW of `static`, under a lease of 60 s. A dip to 49.7 Hz came 5 s into it. It got 205 kW and 202 kW of the 300 kW that both contracts ask, and the pay factor was 0. The code before B1310's fix gave 211 kW. With no block, or 25 s into it, the dip was paid in full.
- **Cause.** `Config.onlyShrinks` gives no shard `Assignment.Leeway` if any share grows, and `Shard.budget` leaves it out while budget is lent. `decision.shrinksAsItTurns` then does not apply, and the shard goes by total watts. The borrower also had no plan of the new product 5 s into the block, which has not been traced.
- **Not shown.** The third case, with heaters still off from an earlier dip, was paid in full on real nodes. In virtual time it had errors of up to 5.6%, which may be [B1501](B1501-a-turn-with-heaters-overshoots.md).
- **Tests.** `virtual.TestADipInATurnToASmallerShareIsPaidInFullWhileAnotherRegionGrows` and `virtual.TestADipInATurnToASmallerShareIsPaidInFullWhileBudgetIsLent`. Without the fix their errors are about 13% and 35%.
