# V13: a second change of product keeps no earlier plans

Fixed. [The check of shortfalls](V2-no-schedule-judged-a-shortfall.md) found it in Product/2493502, under some orders. The south fell to 36% of its share for a second or two, which is more than any response held.

A region that must wait for room in its new product renews its earlier plans meanwhile. It did so only if it had left one product since the last change finished, because a shard that had missed a turn could not tell which product the assignment meant.

The assignment now names the product that the region left last, and a shard renews plans only if that is the one it had. That costs a product's few bytes in an assignment, during a swap.

The tests are `TestARegionKeepsItsReserveThroughASecondChangeOfProduct` and `TestAShardThatMissedATurnRenewsNoEarlierPlan`. The checker's allowance for this bug is gone.

Attacked: a second reader found no fault in the change, and traced an overshoot after two changes of product to [another cause](C880-batteries-were-planned-beside-loads-that-were-off.md). It was not tried on real processes.
