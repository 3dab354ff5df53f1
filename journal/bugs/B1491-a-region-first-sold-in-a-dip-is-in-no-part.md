# B1491: a region that is first sold in a dip is in no scored part

Fixed by [the ledger of sales](../ledger-of-sales.md): parts are made of every region that has a sale at any time in the event.

- **Found by** a tester of the score, on five real nodes with simulated batteries and no fault, in five runs of five.
- **Symptom.** North sold `static`, and south `droop`. A new region was first given 100 kW of `static` in a dip, and gave nothing. The event's pay factor was 1, and no part named that region.
  With north alone, and `droop` for the new region, there were no parts, and sound north had a factor of 0.
  It does not matter whether the region was added in the dip, or before it.
- **Cause.** `Revision.parts` divides only the regions of the sale at the crossing. A region is in no sale until a contract is set after it was added.
- **Test.** `fleet.TestARegionThatIsFirstSoldInADipIsScored`, and `sales.TestEveryRegionThatSellsInAnEventIsInAPart`.
