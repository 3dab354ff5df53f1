# C1950: a late swap left room unused, and gave no warning

- **Status.** Fixed.
- **Found by** [the promise check](../promise-check/README.md#line-15-in-hurried-the-systems-and-only-partly-traced), in the trial `hurried`.
- **Symptom.** The south turned from droop to static, and stood at 94% of its share for 22 s. No warning named it.
- **Why the order stood still.** The second dip caught some of the east's loads still off from the first, and did not reach their new steps. Their static responses, of 120 to 145 kW, then ran until the block ended.
  Static may have 2,730 kW in force. So the north and the south could have had 99.4 to 100.4% of their shares between them. The responses forced no shortfall. Three rules did:

  1. The south took its marks from what it was ordered. It stopped at 103% of that, for the buyer's tolerance, though the buyer was owed more. That cost two points.
  2. The north gave up a fixed 2.5% of its order. It still had a ceiling of 102.4% of its share, beside the south's 96.5%.
  3. A region was warned of only if it was under 97% of its order, and the fleet as a whole had 98%.
- **Fix.** A shard that is ordered less than it has sold takes its marks from the sale, up to its ceiling (`Budget.Lacking`). The other regions of that product each bear their part of the lack, in proportion to their shares.
  Each keeps a ceiling of 98% of its share, with room besides for its loads' headroom and its largest home. A region that turned early gives way too. The warning `region_waiting` names a region that is short for want of an order.

The trial's scenario in virtual time, under order 1, without its operators and its added nodes. Each figure is a region's least, over seeds 1 to 5 and the trial's own:

| | the south | the north |
|---|---|---|
| before | 92.9 to 95.8% | 99.4 to 100.2% |
| marks from the sale, and the north's ceiling at 100% | 96.7 to 98.7% | 99.4 to 99.8% |
| **and the lack is shared** | 98.2 to 98.7% | 98.0 to 98.6% |

Four more seeds then had 98.0% or more in both. The two changes of the second row were measured only together. In its worst seed, 13 kW of the north's own responses had no plan, and took room that the south needed.

We then drew twelve new scenarios of that kind, with other dips, blocks and faults of leaders. No region had under 97.2%, and the south none under 97.8%. We did not play those without the fix.

- **What is forced.** With no other region of that product, or with responses of over about 7% of its total, there is no more room to share. The warning then stands.
- **Cost.** A region that takes no part comes nearer to 97% while a swap is late.
- **A replay that showed nothing.** On real processes the trial's seed held, with no fix. The seed fixes only the faults.
- **Tests.** `virtual.TestRegionsShareTheRoomThatOldResponsesLeaveInASwap` had 95.0% before. Also `fleet.TestALateSwapGetsTheSurplusOfARegionThatTakesNoPart` and `reserve.TestARegionThatWaitsForRoomIsWarnedOf`.
