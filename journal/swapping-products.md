# Swapping products

**Today,** where regions sell different products, a region gains a product only as fast as the others let go of it. [`swaps.go`](../internal/core/fleet/swaps.go) has the rule. Meanwhile its homes' old plans [are renewed](#renewing-the-earlier-product). Homes that cannot serve the new product [leave in turn](bugs/V800-a-swap-in-calm-is-briefly-short.md).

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

## Renewing the earlier product

That design is gone. It did nothing in a storm, filled no gap while the swap lasted, and gave up after half a lease.

Granting the old curve again with only the rest of its lease would not have been enough. Leases are cut to end 30 to 40 s after a block begins, and loads take 45 s to return. We did not build it.
But promise 5 allows a true renewal: it takes no room that the home did not have, and other regions are given only what a summary shows to be free. Only time limits it.

1. The rollout keeps two figures for a region: the watts that it would be ordered if only watts counted, and the part of them that may be of its new product. The difference is `Kept`. Loans and takeovers see only the second figure, as they did.
2. The shard plans for 99% of the first. A home at rest turns when there is room, and is otherwise renewed. One whose load is off is always renewed, since turning it would free nothing.
3. No such plan outlasts the change's one lease. The shard counts that by its own age, which no clock can put back.
4. While anything is left of the previous contract, a product may fill the larger of its two curves, as promise 5 says. So unequal shares have their difference to pass products by.

The least that a region could deliver, in virtual time with a lease of 60 s, one run for each start:

| | `upkeep`'s scenario: 1 MW of droop and 0.8 MW of static | 300 kW each, in calm, 4 starts | the same around a dip, 4 starts |
|---|---|---|---|
| before | 37%, as processes | 86%, in one | |
| rules 1 to 4 | 96.3% in one of 16 starts, and 97.9% or more in the rest | 65, 85, 90, 99% | 61, 61, 84, 98% |
| **and the three below** | 98.0% or more in 4 starts, with that one | 98, 98, 99, 99% | 95, 98, 98, 98% |

Twelve more starts of `upkeep`'s scenario, with new seeds, then had 97.9% or more.
The three were measured only together, and each came from a trace.

- **Renewed steps move down the staircase.** Batteries turned first, and loads left at any level. What remained was 212 kW, but as steep in one place as 244 kW. That took all the room, and the swap stood still for 40 s.
- **The end is a ramp.** When renewals stopped, all homes that were left gave up their plans within 2 s, far more than the swap needed. So what may be renewed falls to nothing over 10 s.
- **The last renewal is for 6 s,** not 10. In the start that fell to 96.3%, the other region's last loads were still off. The price is that an outage of over 5 s just then ends those homes' leases.

Our first version left a region at 1% when the swap was a change of the standing contract. Its proposal turns one region early, to a share of zero, and we had taken `Kept` from that share.

**The price.** Homes that wait check in three times as often. A shallow dip in a swap gets less from the old staircase.

**What is left** is [C22](bugs/C22-growth-waits-for-responses.md). After one lease a region may hold neither its old product, nor what the other's responses hold of the new.
With five dips 39 s apart, so that some load never comes back, `upkeep`'s south fell to between 75% and 83% in four starts. We later [turned homes whose load is off](late-swaps.md), which mended most of that.
We drew 24 harsher swaps, of small regions with cuts, up to three dips, timed products and mostly shorter leases. The checker found no shortfall that it does not allow for in 10 of them, and before in 2.

A shard of a region that takes no part no longer holds a swap up. Without the fleet group the regions keep their old products for one lease.

One of those 24, with a timed product and liars, breaks `contained` before and after. We did not trace it.

**A false alarm.** Two of those 24 break `overshoot`, before this change and after. A battery that still gives its static response meets a second dip, below 49.5 Hz, with a line of the same watts.
The device ends the old response, and its setpoint does not change. The checker looks for that only at a change of setpoint, so it goes on counting the static one.
