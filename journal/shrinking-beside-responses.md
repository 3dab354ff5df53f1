# A share that shrinks beside running responses

**The problem.** When a share shrinks in a dip, the responses run on, and so the shard is over its ceiling. It can cut plans then, but cannot raise a rested home's.
The planner chose which plans to keep in two ways, and neither looked at what the plans came to.

1. The loads that would be restored last kept theirs, until their *responses* made 105% of the new share. All other responding homes got nothing.
2. Rested homes were cut by as much as those responses had no plan.

So the region was short whenever the chosen homes could not hold all that they were giving. They could not last for a longer product ([C260](bugs/C260-short-while-turning-to-a-longer-product.md)), or did not fit under the droop line, or were released out of turn ([C74](bugs/C74-late-storm-undershoots-a-smaller-share.md)).
In one trace of C260 the plans fell to 322 kW of 400, with 1,800 kW on offer, and were under 390 kW for half a minute.

The second rule dated from a wording of promise 5 that gave a region the greater of its new limit and its old responses. The promise has since allowed both.

**Chosen.** No plan is cut below what the other plans leave uncovered. The last loads still come first, and take the share over from the others as far as the valid plans leave room.
Plans still make way for responses that no plan can use: false ones, and silent homes'. The earlier special case for a release under droop is deleted.

| the least deliverable power, in 8 seeds | before | after |
|---|---|---|
| C74: a slow release under droop | 69 to 89% | 96.9 to 100% |
| C260: a turn to a longer product | 79 to 98% | 98.2 to 100.2% |

Earlier tries changed only the second rule, and left 86% (C74) and 77% ([C23](bugs/C23-shrinking-beside-static-loads.md)). Changing only the first was not measured.

**The cost.** A plan that covers the gap stays in force after its load is back, so a lender or a growing region could wait longer for that room.
We saw none of that. With 47% of the contract on loan as a dip began, the lender was whole 19.3 to 21.3 s after the release before, and 19.0 to 20.9 s after, in four seeds.

## When the responding homes cannot hold the share at all

This room is now given only to valid plans, and to responses up to their recent peak: see [the tolerance](tolerance.md#responses-beside-a-new-product).

The promise check then turned a region to half its share of a product for batteries alone, just after a dip. Its heaters and cars were still off, could take no plan, and filled the new ceiling. A second dip kept them off, and it was short for over a minute.

Promise 5 lets such responses stand beside the new limit, up to the old one. So a shard's ceiling leaves out the curves of an earlier product, as far as its share was cut. The new product's own curves keep to the new limit.
Other shares grow into that same room, on the word that a shard's excess never rises. So the fleet config grants this `Leeway` only while no share is to grow, and a lender does not use it.

| the region's least deliverable power | that trial's scenario | five seeds of its test |
|---|---|---|
| before | 77% | 81% (one seed) |
| with the leeway | 95.9% | 92 to 97% |
| and the loads' last plans are not counted as covering anything: **chosen** | 100.4% | 100.2 to 100.5% |

We first bounded the leeway by the share that the shard had as it turned. That gave nothing, since a proposal shrinks the share before the product turns.

If another region grows in the same change, it has the room first, and the one that turns can still be short until its loads are back. That is [C22](bugs/C22-growth-waits-for-responses.md) from the other side.
