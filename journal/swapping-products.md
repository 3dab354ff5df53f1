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
