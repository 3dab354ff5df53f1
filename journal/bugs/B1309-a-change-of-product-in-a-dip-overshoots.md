# B1309: a block that changes the product in a dip halves a sound fleet's pay

Fixed.

- **Found by** a tester of the core, on five real nodes with simulated batteries and no fault, in three runs of three.
- **Symptom.** A dip ran across the start of a block, which turned 200 kW of `static` into 100 kW of either upward FCR-D. The response rose from 102% to 105% of the larger contract, and the pay factor was 0.50. A block that only halved the share was paid in full. So was one of 200 kW of FCR-D, whose tolerance is wider.
- **Cause.** The old responses run on, and the planner filled the room beside them, up to the ceiling, with the new product's plans. Homes that took those responded at once. So the fleet truly left its tolerance.
- **Fix.** While an earlier product's curves are in force, a home that is in a dip is raised only within `Budget.paidInFull`: the new contract's tolerance, or 103% of the larger one. Homes that are responding take the new plans, which needs no room.
- **Test.** `virtual.TestADipThatOutlastsItsProductIsPaidInFull` has an error of 5.0% without the fix. So has `virtual.TestADipThatOutlastsDroopIsPaidInFull`, if only curves with other rules count as an earlier product's.
- **Cost.** In a dip, a change of product has 2% less room. A change in calm keeps the whole ceiling, so a dip that begins in the middle of one can still find over 103% in force.
- **A lead, not tried.** It showed once with `static` alone, when a share fell and then rose within one long dip. The fix does not reach that.
- **Attacked** on five real nodes. The script and its control are paid in full, the script at 102.9995%. A turn from `droop` to half as much `static` in a dip, with two nodes killed and 30% of the homes cut off, added nothing to the response, and ended.
- **Attacked again.** One dip that began 6 s into a turn from `static` to `droop` was paid in full. A share that moves between regions of one product still overshoots: [B1494](B1494-a-share-that-moves-in-a-dip-overshoots.md).
