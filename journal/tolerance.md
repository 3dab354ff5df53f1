# Keeping within the buyer's tolerance while power changes hands

**The problem.** Every way of moving power was bounded by the ceiling of 105%, which is a promise. The buyer pays in full only up to 103%, and meters everything: plans, responses that outlast their plans, and the fallbacks of homes whose leases have ended.
Each kind of change had been given its own patch for that, and testers on real nodes found the cases between the patches:
[B1494](bugs/B1494-a-share-that-moves-in-a-dip-overshoots.md), [B1301](bugs/B1301-fallbacks-beside-cover-lose-the-pay.md), [B1500](bugs/B1500-a-turn-by-watts-still-gives-less-than-either.md) and [B1501](bugs/B1501-a-turn-with-heaters-overshoots.md).

**The rule.** What a dip would get, from all three, stays within the tolerance at the depth where the contracts leave least play. The ceiling still decides what is safe to pass on. The tolerance decides how much of that is filled.

A shard's *spill* is what a dip would get from it beyond the tolerance of the budget that it has kept. Whoever gains its budget leaves room for that.

| who gains | how it leaves room | how far |
|---|---|---|
| a region that grows | the fleet group orders it less (`fleet/spill.go`) | by the whole spill, until the change's lease is nearly over. Then by what its 97% allows, and it withholds the rest in a dip |
| the region that shrinks | the loads that come back first keep no plans (`Budget.Yielding`) | until what is in force is 102% of its new share |
| a borrower | the lender's news has the spill of its plans, and the borrower's marks come down (`shard/spill.go`) | to 99% of its target, or to 97.3% if the tolerance needs that |
| every shard of a product, beside lapsed homes' fallbacks | the same marks, each by the same part | the same |
| a home that checks in during a dip | it is raised only within the tolerance, counting all that is in force | a load may still go to the ceiling, if no product is changing |
| the next product | it gains the part of its share that the earlier one has lost of its own (`planner/tolerance.go`) | a larger share waits so for at most two check-in periods |

## What each part gains

These are single plays in virtual time, of 300 to 800 homes, with one dip of 12 s at the depth where the contracts meet. The dip was moved through the change, and the table has the worst.
Errors are parts of the share that was then sold, as the score had them before it took the tolerance from the larger contract. Over 3% lost pay.

| case | the part that mends it | dips | before | after |
|---|---|---|---|---|
| 80 kW of 200 move between two regions | growth leaves room | 6 | 3.4% | 2.1% |
| 100 kW move from a region of 400 to one of 40 | the same | 3 | 4.6% | 2.8% |
| 30% of a region's homes are cut off, and have lapsed | the shard's own marks | 1 | 3.5% | 1.0% |
| 600 kW of `droop` turn to 200 of `static`, with heaters | by depth in a dip too | 5 | 5.9% | 2.3% |
| 150 kW of `static` turn to 450 of `droop` | by depth for a larger share too | 5 | 16.4% | 1.3% |
| 450 kW of `droop` turn to 150 of `static`, with 37 kW lent | by depth beside a loan | 4 | 34.6% | 11.5% |
| the same | and the loan goes back early | 4 | | paid in full |
| one region turns from 300 kW to 100, and another from 150 to 200 | by depth, with growth into the earlier contract's room | 5 | 16.7% | 6.8% |
| the same | and by the clock | 5 | | 2.9% |

The turn to a larger line had not been reported. It is B1500's mirror image, and was found by playing it.

## Wrong guesses

- **B1501 was put down to how steps are counted.** That count was already by depth. But it applied only to homes at rest. A heater with a deep step is frozen and idle in a dip, so it went by watts, kept its share as a static plan, and responded at once.
- **Counting a loan at face value in a turn.** A borrower returned nothing until its watts were under its *new* share, which is at the very end. The lender's new plans stood at its small ceiling for four seconds. The borrower's earlier plans now rest on its earlier share, where the fleet group has said that no share is to grow.
- **Working out the spill from the newest plans.** A plan that is cut as a dip begins still responds in full, and one play in three got 103.3%. A margin of half a percent did not mend that. The spill now counts all that may be in force.
- **Letting each shard turn at its own homes' pace.** Each then stays between its own two contracts, but the sum need not stay between the fleet's. A shard of under 400 homes asks them more often: one had turned 33% when the other had turned 20%. Two of equal size still drifted to an error of 5.6%.
  Each shard now weighs its plans at the depth where the *fleet's* contracts meet, and moves from its old part of that to its new one over one check-in period (`shard/resale.go`).
- **Lowering only the aim.** Plans are cut only until they are under the high mark, and then stay there. So the marks must close in as well.
- **Turning by depth for every pair of products.** From `static` to a smaller `droop` with loads, a dip could then get 3.9 kW less than either tolerance, in a shard of 1.5 MW. A line is nowhere over its own step, so that pair still goes by watts.

## Options that lost

Only the first two were built.

| option | why not |
|---|---|
| The lender keeps its fallbacks back from the loan | Each of several lenders keeps back its own, and the fleet ends under its share: see B1301 |
| No room at all for an earlier product's responses | See below |
| Each shard works out the whole fleet's spill from its neighbours' news | A growing region can get its order before the news, and a response cannot be taken back. The fleet group reads the spill and orders the growth in one step |
| Count every home with no sure plan as on its fallback | Homes that were enrolled and never installed would lower every fleet's aim for good. Only those that have had a plan count |
| Replace the rollout with accounts of room by product | A model of that sagged to 92% in one change of a hundred, and a dip in a turn still got a mix |

## Responses beside a new product

[V1510](bugs/V1510-old-responses-stand-beside-a-whole-new-share.md) is the same count, against the ceiling. A region's limit is the greater of its new one and its old responses, and the shard had allowed their sum.

| room beside the ceiling for an earlier product's responses | V1510's 16 seeds | a turn to a longer product, 16 seeds | a turn to batteries alone |
|---|---|---|---|
| up to the larger contract, as before | over the limit | whole | whole |
| none | kept | one fell to 93.9% | 75.8% |
| up to their peak of the last 4 to 8 s: **chosen** | kept | whole | 77.3% |

In the last column the loads can take no plan, and are most of the limit. We first wrote that it could not be mended. Most of it could.

## Loads that are coming back

The promise check's `products` trial then broke the 97%. A region turned from 800 kW of `static` to 400 kW of FCR-D 12 s after a release, and was short for 13 s, down to 82.6%.
Promise 5 did not force that. For one lease the limit is the larger contract, and after it the old responses count at their peak, for as long as a load has to come back.

A released load comes back by itself, in a slot that its shard knows. So two kinds of room stay safe even if the region is then cut off, unless a second dip comes too (`shard/returning.go`).
The table has the least that a region could deliver, from single plays in virtual time. The first two columns are 600 homes that turn from 400 kW to 200, with no second dip.

| room for batteries | lease of 24 s | lease of 60 s | the trial's scenario |
|---|---|---|---|
| the peak of the last 4 to 8 s | 65.5% | 72.4% | 82.6%, on real processes |
| and the peak since the release, until the loads must be back | 85.5% | 94.3% | 95.1% |
| and the loads' watts, less all responses that outlast the lease | 88.8% | 100.8% | 95.2% |
| in place of that, what each slot frees within the lease: **chosen** | 100.7% | whole | 100.5% |

The third row failed because batteries that are restored late hold plans, and so take no more room. The peak counts only slots that are still to come, since the shard hears late of a restore.

**A wrong guess.** We expected a long dip just after the lease to keep the loads off beside a whole share, and so to forbid all such room. It did not: they came back on time. A shorter lease for the batteries was therefore not built.

These still leave a region short by its loads. Each is reported.

- **A late turn under a short lease.** The peak is then under the new limit, and the loads outlast the lease. With a lease of 12 s, and a turn 21 s after the release, it fell to 79%. Promise 5 forces that once the lease is over.
- **A second dip within the lease.** Loads that answer it stay off for 45 s more. In `TestARegionThatTurnsToBatteriesAloneIsShortOnlyByItsLoadsThatAreOff` the east is at 79% from 56 s, and whole again at 82 s.
  The checker would allow more there, but [to use that is not safe](#why-a-second-dip-forces-a-gap).
- **A timed earlier product, or another region that grows.** These get no such room. Timed responses can outlast their peak, which was V1510.

### Why a second dip forces a gap

The promise check met that case at 20bd9352: the east was at 91.6% for 22 s. We played the east alone in virtual time, with the trial's last two dips, its turn and its faults.

**Our wrong guess** was that loads had answered the second dip under old plans. None had a plan by then. They were the first dip's last 62 kW, with 0 to 8 s still to wait.
A release starts a load's delay afresh (promise 9), and theirs were the longest delays. So all stayed off for 37 to 45 s more, and the first dip's peak ran out long before that.

The checker counts the second dip's responses as old too, since they began within the change's lease. `experiments/variants/second-peak.patch` uses that room. These are single plays, of a share of 400 kW.

| | today | with the patch |
|---|---|---|
| the least that the east could deliver | 362 kW, for about 20 s | 376 kW, for about 4 s |
| if it is cut off 30 s after that release, and a short third dip follows | promise 5 holds | **promise 5 breaks:** 432 kW are in force, where the limit is 427 |

By promise 5's own words the gap is forced: the limit is 427 kW, the loads hold 62, and 365 is under 97%. Only the checker's peaks allow more, and that room cannot be given under whole leases. To be whole, the shard must renew 388 kW of plans beside the 62, and each lasts a lease. The second peak ends 46 s after its release.
So from a lease before then, a renewal outlasts that peak. A third dip keeps the loads off past it, and in a cut nothing can shorten the plans. Until the cut, the shard has the same inputs in both worlds.

Only leases that end with the peak would be safe. The loads come back in its last 8 s, so those leases would shrink to a second or two, and any election would end them. We did not build that, so by the checker's reading the gap is a trade-off, and not forced.
If the second dip comes just after the lease, there is no second peak, and the gap is forced without any cut. **So the trial `products` will break line 15 again** in most draws that turn the east to `nordic-fcr-d-up`, which is one in three.

The first peak's room, which the product does use, is open to the same argument in its last lease. It fades slowly in the checker. A second reader played seven cuts against it, and found no breach within a cut, but [one as the cut heals](bugs/V2230-a-region-refills-beside-loads-that-are-off.md), which is mended. Drawn plays then [broke the promise within a cut](bugs/V2231-plans-outlast-the-first-peak-in-a-cut.md), so leases in that room now end with it.

**The warning.** `contract_short` went by the fleet's sum, in which the others' surplus hid the east. It now also names each region that is under 97% with its loans.
We first made that an alarm too. Recording it changed the course of 8 schedules in 18, so it is only a warning of `capacity` and `status`. The region's alarm is still that of its cause, which here is a notice for five minutes.
`virtual.TestARegionThatLeavesRoomForItsLoadsIsWarnedOfAndSafeInACut` has the warning, the cut and the third dip.

## A share that comes back unheard

In [C1080](bugs/C1080-a-share-goes-back-up-beside-a-stand-down.md) a shard that had missed a whole block went back to its share, beside the responses of a region that had been stood down meanwhile.
That page says that one of three things must go, since a shard cannot tell a dead fleet group from a cut. But it can ask the region that it would add to. If every other region's shards still have its own revision when the rise is due, none has acted on a stand-down.

So the share comes back on that evidence, and otherwise waits for the fleet group, as a reported shortfall. The fleet group now begins a change for a block that it has missed whole, so that the question does not stay open.

Counting the rise as held in the fleet group's own sums does not help. It already counts an unheard shard at its old share, and a stand-down orders no growth that it could withhold.

## A large region and a small one

This page used to prove that a large region could not pass a share to a small one in a dip and be paid. Take 1,000 kW that falls to 975, and 100 kW that rises to 125.
The first gives 1,020 kW, and the second owes 121, which is 1,141 of 1,100. **That proof was wrong.** A region owes its 97% only after the change's lease, and never between a crossing and the release.

These are single plays of 1 MW beside 20 kW, with 2 to 20% of the larger share moved. Over 3% loses pay.

| step | what it mends | error before | after |
|---|---|---|---|
| Within the lease, growth waits for the whole spill | a move in a dip, or just before one | 4.2%, 3.9% | paid in full |
| After it, the grower is ordered what it owes, but withholds the spill in a dip. Every home checks in at the release, so the rest is filled then | a dip that outlasts a lease of 12 s | 3.6% | paid in full |
| The grower may lack the *peak* of the responses' excess, so it is ordered no more than the tolerance as they end | built with the last step, and not measured alone | | |
| The shrinking region's first loads to come back keep no plans, down to 102% and not 105% | a second dip 3 to 8 s after the release | 7 of 30 plays lost pay, by up to 3.7% | none of 30, nor of 10 with a dip 1 s after the release |

**A wrong guess.** We expected the last 2% to be back within a second of the release, since loads return at 2.2% a second. But a load that keeps a plan is as much in force when it is back.
With a small move nearly all kept theirs, so the spill fell at only 0.05% a second.

## Fallbacks beyond 4%

Only the lapsed homes' own shard and its borrowers made way, and only to 99%. A region with no part in the loan stayed at 102%, and used up two points of the three.
With 70% of a region of 250 kW cut off, beside one of 100 kW, the error was 3.5%. Now all the shards of a product make way alike, and that dip is paid in full whether those homes are cut off or dark.
A cut of a whole region that is half of the contract was already paid in full, since its margin for sensors is not lent.

Aiming the sum at 102% left a reserve of 98.8% in `TestRoomIsKeptForFalseResponsesInASilentRegion`, which wants 99%. It now aims at 102.5%.

## What no rule can keep

**Fallbacks of over 6%.** Let the contract be 100, and the lapsed homes' fallbacks *F*. In one world those homes are cut off, and in another they have no power. They send nothing in either, so the cluster makes the same plans *P*.
A dip gets *P* + *F* in the first world, and *P* in the second. Full pay needs *P* + *F* ≤ 103 and *P* ≥ 97, and so *F* ≤ 6. We keep *P* ≥ 97, since that is also a promise.

That takes *P* to be exact. But a home can stop at any moment, and its place is filled a round trip later at best. Add a third world: the lapsed homes have no power, and homes with *d* stop just before the dip.
The 97% then needs *P* − *d* ≥ 97, so *F* ≤ 6 − *d*. And plans move one home at a time, so they rest anywhere in a band, which must fit as well. The last half point is those two: 0.1 for homes that stop, and a band of 0.4.
They are our figures, and no theorem fixes them. What is proved is the exchange: a rule that pays in full beside *F* leaves at most 6 − *F* for stops and for its band. So a higher limit needs less room for stops, which would lose pay where it is now kept, or a narrower band, which we did not try. Our limit of 5.5 is a trade-off.

**Loads.** We first let only batteries make way, so that a region of loads lost pay from 3%. A second reader saw that nothing forced that. Loads now make way too, if the largest fits between the marks, which is 0.3% of the shard's budget:
2.4 MW for cars of 7 kW. In `shard.TestSmallLoadsMakeWayForLapsedHomesFallbacks`, with fallbacks of 4.9% and no battery, a dip got 103.6% before, and now stays within 103%.

A larger load *g* is both the least step and the least that can stop, so the third world has *d* = *g*. Whole loads may also have no sum from 97 + *g* to 103 − *F*, unless that range is *g* wide. So only *F* ≤ 6 − 2*g* can be sure for all such fleets, which is 3 for loads of 1.5%.
The product at first fell short of that bound, and loads of over 0.3% made no way at all. They now do, by *F* + *g*, up to a size of 0.75% (`shard.TestLargerLoadsMakeWayForLapsedHomesFallbacks`).
The table has the least that plans gave, and the most that they gave with the fallbacks, in percent of the contract. It is of loads alone, for two minutes of a long cut, with two seeds.

| *g* | *F* | before | if loads of that size make way | |
|---|---|---|---|---|
| 0.47 | 4.1 | 98.6 to **103.1** | 98.0 to 102.3 | they now do |
| 0.47 | 4.8 | 98.5 to **103.8** | 97.5 to 102.5 | |
| 0.78 | 4.0 | 98.1 to 102.5 | 97.8 to 101.9 | they do not |
| 0.78 | 4.7, which is past the bound | 98.1 to **103.1** | 97.3 to 102.1 | |
| 1.17 | 4.2, likewise | 97.3 to 101.7 | 97.0 to 101.5 | |

We first let every load make way that the bound allows. But larger ones already rest low, for their margin, and were paid in full as far as the bound. Lowering them only took the reserve to the edge of its promise.
We do not search for a sum that happens to fit, so a shard of a few hundred kilowatts of loads may lose pay where a lucky choice would not have.

`fallbacks_beside_plans` goes by what is truly planned, and so warns of all these. Smaller fallbacks would end the fault, but they are the operator's choice of what the grid gets when every node is lost.

**A second dip beside responses that have not ended.** A share *A* has fallen to *A′* in a dip, others have risen to *B′*, and the change's lease is over. The responses give *X*, which no server can end.
From the release and the target wait, the growers owe 0.97 *B′*, less whatever *X* is over 1.05 *A′*. If *X* ≥ 1.05 *A′*, a new dip then gets at least 1.05 *A′* + 0.97 *B′*. That is over 1.03 (*A′* + *B′*) exactly if *A′* > 3 *B′*.

It ends once responses of 2% of *A′* have. At the promised rate of return that takes at least 0.8 s, and with `slow_restore` 1.5 s. The growers' plans go out in the replies at the release, which is sooner.
Under a timed product it takes until the responses end. The promise comes first, and `growth_beside_responses` says so from the moment that the order is given, which is in the first dip.

**Could the growers' plans go out later?** A second reader saw that they owe nothing until the target wait *W* is over, which is 2.5 s, and that the 2% are back by some earlier time *T*. So holding the plans back until *T* might keep both the pay and the 97%.

It cannot. A plan has no time of starting: a device acts on it as it arrives (promise 1). Take two worlds that are the same until the cluster sends those plans.
In one they arrive at once, and a second dip comes just before *T*. In the other there is no second dip, and the network loses or delays them for over *W* − *T*, though for less than *W*. The target wait exists to allow for just that.
Plans that go out before *T* lose pay in the first world. Plans that go out at *T* or later break the 97% in the second, where prompt ones keep it. No rule can tell the worlds apart, so none keeps both, and the promise comes first.

## What is left

- **A turn with both a loan and a growing region.** The loan then goes back late, since returning it early would let the fleet group count the same room twice. With 8% of the earlier contract lent, four dips were paid in full, at errors of up to 2.1% of that contract. A far larger loan was not played.
