# Under droop, a false response was counted only at the foot of the line

- **Status.** Fixed for batteries. For switched loads it is made rarer, and we have not seen it since.
- **Found by** `virtual.TestAShareGrowsSafelyBesideSilentHomesWhoseSensorsAreStuck/droop`, under 3 orders of 12.
- **Symptom.** The fleet's plans in force passed 105% of the line by up to 200 W, near 49.7 Hz.
- **Cause,** traced in one order. While a change or a loan waits, the ledger counts a false response at the deepest level only (`Ledger.Flatten`). A shallow step would otherwise take thirty times its watts from others (promise 8).
  It did that to a battery's line of 1,363 W too, and both shards then filled one level to the watt. Before [loads got room for their turns](../full-pay.md#what-may-be-in-force), the same 12 orders passed.
- **Fix.** A line of the present product is left as it is, since it takes only its own watts. And a load gets a step only if that leaves the flattened watts free at its level.
- **Run again.** That test passes under orders 1 to 24. A smaller fleet with 3% of its sensors faulty broke promise 5 in one seed of 24 before, and in none after. The two changes were not measured apart.
- **What is left,** by reading. Batteries can still be raised into the room of a flattened step, or of a silent home's line. To count those exactly would let one home take more than its rating.
