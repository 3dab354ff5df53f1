# B1494: a share that moves between regions in a dip costs a sound fleet pay

Fixed: growth leaves room for what the shrinking region gives beyond [the tolerance](../tolerance.md). Where the growing region is far the smaller, its 97% comes first, and that page shows why no rule can keep both. It is of [B1309](B1309-a-change-of-product-in-a-dip-overshoots.md)'s kind, and 1a9a2174 has it too.

- **Found by** a tester of that fix, on five real nodes with simulated batteries and no fault, in three runs of three.
- **Symptom.** Two regions sold 100 kW of `static` each. In a dip, 80 kW were moved from one to the other. The response rose to 103.4%, and the pay factor was 0.89 or 0.90. With no change it was 1.
- **Cause,** by reading. The shrinking region's responses run on, and the other is raised into the room that they leave under the ceiling. Its homes respond at once. `Budget.paidInFull` applies only beside another product's curves.
- **A lead.** In one of three runs, a dip that began 4 to 6 s after the same move got 96%, and a factor of 0.71. The machine was overloaded, and that is not traced.
- **Test.** `virtual.TestADipInWhichAShareMovesToAnotherRegionIsPaidInFull`.
