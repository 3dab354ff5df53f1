# V13: a second change of product keeps no earlier plans

Open. [The new check of shortfalls](V2-no-schedule-judged-a-shortfall.md) found it in Product/2493502, under some orders. The south fell to 36% of its share for a second or two, which is more than any response held. That was reported.

By reading, a region that must wait for room in its new product keeps its earlier plans only if it has left at most one product since the last change finished (`Config`'s assignment of `Kept`).
A change lasts until its responses end. So after a second one the region is ordered nothing, and gives up its plans until the others have let go of the product.

No fix has been tried: the shard would have to bound the plans of two earlier products, for promise 5. [V1](V1-a-small-regions-staircase-lost-pay.md)'s fix made that schedule show it more often, under 6 orders of 8 where it had been 2 of 10.

`TestARegionKeepsItsReserveThroughASecondChangeOfProduct` shows it. The checker demands that such a shortfall be reported, and over within the change's lease, and counts it as unjudged. `turnsAgain` should go with the bug.
