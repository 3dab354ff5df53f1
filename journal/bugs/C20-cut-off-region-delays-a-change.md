# A region that was cut off as its share shrank delayed the whole change

Open. A static share that moves from a cut-off region waits for its leases. A change of product no longer does, since [products share only watts](../products-share-watts.md).
`virtual.TestAShareMovesWithinALeaseFromARegionThatIsCutOff` is marked, and shows it.

- **The first case.** Mended for blocks, and for [a standing droop contract](#a-standing-droop-contract). It stayed for a change of a standing static contract.
- **Found by.** The promise check's `amend` trial, at c116a11.
- **Symptom.** Droop turned static, and the south's share was halved, 2 s after the south was cut off. The two connected regions stayed on droop for 10.5 s of a lease of 12 s, and then took 3 s to replan. When the change's one lease was over they could deliver 76% and 61% of their shares.
- **With the default lease.** A tester of the core played it on real processes with a lease of 120 s. The south was cut off at 8 s. At 10 s droop turned static, and the south's share went from 0.4 to 0.3 MW. The other two regions, whose shares did not change, had none of the static product armed for about 110 s, and were whole at 127 s. A dip to 49.75 Hz at 80 s got 0.20 of 1.2 MW, or 17%; with no cut it got 1.23 MW. In virtual time, with two regions, it got 15%. The checker does not see this, since for a lease it goes by the lesser product. So the test has a lease of 12 s, which the replanning outlasts.
- **Cause.** The south's droop plans cannot be cut until their leases end, and no region turns static until every shard's plans fit.
- **Fix.** For a lease before a block's start or end, a region that others will wait for gets shorter leases. They end from a half to two thirds of a lease after it, or five sixths if they are staggered (`handover.LeaseAfterBlock`). Its homes check in often enough that four periods still fit.
  And while a region waits during a hand-over, its homes check in three times as often, so that it replans sooner. [C24](C24-refill-waits-for-a-cut-off-region.md) and [C60](C60-shares-cut-for-expired-plans.md) were part of the delay too.
- **Tests.** `virtual.TestABlockIsWholeWithinALeaseThoughAShrinkingRegionIsCutOff` failed before in all four cases.
- **Run again,** in virtual time. The `amend` trial of seed 8842617, at 30% of its size, failed before and passes. Of seven other seeds, one still fails, by what is left below. It was not run again on real processes. With the default lease, and a share halved just as its region is cut off, the other region was static and whole after:

  | | before | now |
  |---|---|---|
  | a block | 122 s | 78 s |
  | a change of the standing contract | 124 s | 119 s |

- **Cost.** At such a block, that region's plans survive an outage of about 40 s with the default lease, where it was 95 s. It checks in up to a third more often. Homes of a region that waits for a cut-off one check in three times as often, but not more than once a second. A shard's entry and snapshot changed.
- **What failed.** At first leases were whole again from the block's start. A renewal that was granted just then, and never arrived, kept a static plan counted for a whole lease. They now stay short for one more check-in.
- **What was left, and why.** Let a region be cut off at the moment of a change that shrinks it, with plans that last the contract's lease.
  Until enough of those end, it is over its new share, so promise 5 holds all plans to the old contract. That allows no growth, and at the trigger one rating of static plans for each region. No headroom at any level helps, since it is the region's own limit that rules out the new contract.
  Those plans end in the lease's last check-in interval. Then a second must pass to learn that no dip had begun under them, and each other home must be given a new plan. So the others are late whenever that takes longer than is left: by about 1.5 s for a halving with a lease of 12 s.
  Only shorter plans, or plans that switch by themselves at a set time, escape this.
  - Shorter plans were built: every lease was cut by the time to replan, from 12 s to 8.25 s and from 120 s to 109 s. The test then passed. But a restart of all nodes in 5 s, which lapses nobody today, lapsed 12 homes of 200 and left 89% of the share. Five tests of hand-overs and liars failed too, as they count on whole leases. So it was undone: a shorter lease is the operator's to choose.
  - Plans that switch by themselves would change every device, and were not tried.
- **The way round.** Book the change as a block, at least a lease ahead. Or shrink in one change, and turn static a lease later.
- **Attacked,** on real processes, with a lease of 12 s. The shrinking region's leader was killed or paused at each of four starts and ends of blocks, with 1% loss. In another run all nodes were dead for 5 s across a block's start. No home lapsed, and promise 5 held. One region dipped to 95.7%, which is within one rating.
  The argument above was read. **It holds only for plans that last the whole lease, and is no proof that nothing can mend this.** Shorter plans did mend it, and were undone for what they cost in an outage. That is a choice, and blocks now make the opposite one.

## A standing droop contract

- **Traced.** The `amend` trial broke promise 15 with seeds 738291467 and 1703485, on real processes and in virtual time. Both are this bug, and neither is [C74](C74-late-storm-undershoots-a-smaller-share.md).
  The south was cut off 0.5 and 0.8 s after the change. Static was ordered 11.4 and 12.5 s after it, of a lease of 12 s, and in virtual time the east was short for 0.5 and 3.4 s more.
- **Fix.** The shorter plans, but only under droop and in a fleet of several regions, where being late leaves the others with nothing (`handover.LeaseUnderDroop`). They leave 3.5 s to replan, or a third of the check-in period if that is more.
  For one check-in after such a change, the shrinking region gets the leases that it would at a block. And homes check in three times as often whenever static is awaited, since a cut that heals ends the hand-over but not the wait.
- **Tests.** `virtual.TestTheFleetIsStaticWithinALeaseThoughAShrinkingRegionIsCutOff` fails without it. `TestTheOthersAreStaticWithinALeaseWheneverAShrinkingRegionIsCutOff` has the default lease, and a cut after the change.
- **Run again.** On real processes the `amend` trial held with both seeds, and with 8842617 and 424243, once each. In virtual time, at 30% of its size, 23 of seeds 1 to 24 held. Seed 21 starts from a static contract, and its north grew 0.3 s late: see what is left.
  The first test passed 120 plays of 120. The 39 kept schedules with droop pass under order 1, and the 57 of seeds 1 to 20 that have droop passed once.
- **Cost.** Under droop, plans last 113 s of the default lease and 8.5 s of a lease of 12 s, and survive an outage that is shorter by as much. A change to static triples the check-ins until it is ordered, up to one a second. A shard's entry and snapshot changed.
- **What failed.** With 2.5 s to replan, the first test failed in 4 plays of 37.
- **Attacked,** on real processes, under droop with two regions and 1% loss. With a lease of 12 s nobody lapsed when leaders were killed, paused or cut off, or two nodes killed, nor in seven kills with 3,300 homes. With a lease of 8 s some did: [C121](C121-short-droop-plans-lapsed-in-a-failover.md).
  **The cost in an outage is real.** With a lease of 12 s and all nodes dead for 5 s, 215 homes of 700 lapsed, and a region could deliver 76% of its share. Before the fix none lapsed. With the default lease the outage that lapses nobody falls from 95 s to 88 s, by arithmetic.
  The fix is kept: no promise names an outage that plans must outlast, and a longer lease buys the time back. Slow disks were not tried under droop.
- **What is left.** A change may still take nearly all of its lease, as promise 5 allows. Static plans last the whole lease, so after a change of a standing static contract the others grew 0.6 to 0.8 s late with a lease of 12 s, and in time in one play with the default lease.
  They keep their old shares meanwhile. `TestAShareGrowsWithinALeaseThoughAStaticRegionIsCutOff` was expected to fail. The same cut for static plans is the attempt above that was undone.
  Nor are droop plans cut to under four check-in periods, or to under 6 s more than the longest time between check-ins. So a lease under 12 s, or a long period, can still be late.
