# B1494: a share that moves between regions in a dip costs a sound fleet pay

Fixed, whatever the regions' sizes: growth leaves room for all that the shrinking region gives beyond [the tolerance](../tolerance.md). What is left needs a second dip, [cannot be mended](../tolerance.md#what-no-rule-can-keep), and is warned of by `growth_beside_responses`. It is of [B1309](B1309-a-change-of-product-in-a-dip-overshoots.md)'s kind, and 1a9a2174 has it too. [Some of it is still open](#still-open).

- **Found by** a tester of that fix, on five real nodes with simulated batteries and no fault, in three runs of three.
- **Symptom.** Two regions sold 100 kW of `static` each. In a dip, 80 kW were moved from one to the other. The response rose to 103.4%, and the pay factor was 0.89 or 0.90. With no change it was 1.
- **Cause,** by reading. The shrinking region's responses run on, and the other is raised into the room that they leave under the ceiling. Its homes respond at once. `Budget.paidInFull` applies only beside another product's curves.
- **A lead.** In one of three runs, a dip that began 4 to 6 s after the same move got 96%, and a factor of 0.71. The machine was overloaded, and that is not traced.
- **Tests.** `virtual.TestADipInWhichAShareMovesToAnotherRegionIsPaidInFull`, `virtual.TestDipsArePaidInFullWhileALargeRegionPassesAShareToASmallOne` and `reserve.TestGrowthThatASecondDipWouldGetTwiceIsWarnedOf`.

## Still open

A second dip can lose pay after a large region passed share to a small one. Plans with a starting time would mend most of that. No test is marked for it yet.
