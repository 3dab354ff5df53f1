# Under droop, a false response was counted only at the foot of the line

- **Status.** Fixed for batteries. For switched loads it is made rarer, and we have not seen it since.
- **Found by** `virtual.TestAShareGrowsSafelyBesideSilentHomesWhoseSensorsAreStuck/droop`, under 3 orders of 12.
- **Symptom.** The fleet's plans in force passed 105% of the line by up to 200 W, near 49.7 Hz.
- **Cause,** traced in one order. While a change or a loan waits, the ledger counts a false response at the deepest level only (`Ledger.Flatten`). A shallow step would otherwise take thirty times its watts from others (promise 8).
  It did that to a battery's line of 1,363 W too, and both shards then filled one level to the watt. Before [loads got room for their turns](../full-pay.md#what-may-be-in-force), the same 12 orders passed.
- **Fix.** A line of the present product is left as it is, since it takes only its own watts. And a load gets a step only if that leaves the flattened watts free at its level.
- **Run again.** That test passes under orders 1 to 24. A smaller fleet with 3% of its sensors faulty broke promise 5 in one seed of 24 before, and in none after. The two changes were not measured apart.
- **A second fix.** A silent home's line is flattened too, and batteries could be raised into its room. So flattened watts are taken from the room of every curve, which is exact for a line (`ledger.TestNoBatteryIsRaisedIntoAFlattenedLine`). They also count against a region that waits for the product in a swap. No simulated run had shown either.
- **What is left,** by reading, is a flattened step. Batteries give way by its watts at the foot, and so by only a thirtieth of them at level 1. To make room there they must give up thirty times its watts, which promise 8 forbids.
