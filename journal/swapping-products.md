# Swapping products

**Today,** where regions sell different products, a region gains a product only as fast as the others let go of it. [`swaps.go`](../internal/core/fleet/swaps.go) has the rule.

## The problem

Promise 5 bounds each product by its own curve. A rollout counted only watts, and turned each region at once at the lesser of its two shares. With one product for the whole fleet that is safe, since nobody holds the new one yet.
But if the north sells 100 kW of static and the south 100 kW of droop, and they swap, no region's watts change. The south armed all its static beside the north's valid plans: over 105 kW in calm, and up to twice the contract with the north cut off.

We had met this when products became data, and had loosened the checker and the promise's page to fit. That was the wrong way round. A second reader put the limit back, and all three swaps and two of 20 fault schedules failed, at 107% and 110%.

## Options

| | |
|---|---|
| Keep the looser promise | A buyer of FFR could get twice what it bought. Rejected |
| A region that turns gets nothing until every shard has shrunk | A few lines. But both regions would drain to zero in every swap, and then take a second check-in period to fill. Not built |
| **Room is counted for each product, as it is for watts** | Chosen |

1. When a change begins, every region is taken to hold all that it has had of each product since the last change finished. Regions that turn to a product share what the due contract's total leaves.
2. Each summary says how much its shard still holds of earlier products, loans included, and by how much its present product is over its share. Each step gives out the room that those show.
3. A proposal, or two clocks that disagree, turns some regions early, to a mix that is in neither contract. Such a region has no more than rule 1 would give it.

Our first sketch reused a shard's `Excess` for rule 2. That counts the old plans twice, once as the product that it leaves and once as the one that it turns to. By arithmetic, neither region of a swap would have begun until both were half empty.

A fleet that sells one product everywhere keeps [its own rule](products-share-watts.md), under which a product that comes back at a smaller share starts at once.

## Results and costs

The three swaps and the 20 schedules pass the strict checker, under order 1.
As processes, 1,000 homes swapped 100 kW of `static` and of `nordic-ffr` in 24 s, in one run. Old and new plans together fell to 72% of the contract, and to 59% in one region. Each step waits for the last to be freed, and homes that check in meanwhile give up their plans.
A swap is a growth, so it needs the fleet group and a summary from every shard. Without them the two regions stay unarmed, and are reported so.

## Keeping the reserve meanwhile

A second reader saw 54% as static and droop were swapped. These are the least that 1,400 homes could deliver, of 600 kW, in virtual time with a lease of 60 s. Each is one run, with goroutines free.

| | floor | with `nordic-ffr` | with `droop` |
|---|---|---|---|
| as above | | 70% | 45% |
| a home keeps its old plan, unrenewed, if the shard would fall under a floor | 90, 97% | 79, 79% | 51, 51% |
| and turns with its whole share when there is room | 90, 94, 98% | 93, 95, 92% | 72, 75, 74% |
| **and keeps that share until the swap is over** | 90, 94, **98%** | 93, 95, **98%** | 91, 84, **97%** |

Waiting alone only put the dip off. The planner saw a shard far over its small target, so it turned homes at a fraction of their shares, and in the third row cut them again at their next check-in.
It does nothing for [a swap in a dip](bugs/C291-a-swap-in-a-dip-loses-the-reserve.md), which we then learnt that the reader's was.
The swap takes 23 s in place of 12. Homes stop waiting with half a lease left, so that the change ends in time, and the run that fell to 84% had reached that. The old plans are another product than the one sold, so that is a reserve for the grid, and not for the buyer.
