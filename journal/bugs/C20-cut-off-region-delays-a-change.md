# A region that was cut off as its share shrank delayed the whole change

- **Status.** **Open.** No fix was built, since the one that we see breaks promise 5.
- **Found by.** The promise check's `amend` trial, at c116a11.
- **Symptom.** Droop turned static, and the south's share was halved, 2 s after the south was cut off. The two connected regions stayed on droop for 10.5 s of a lease of 12 s, and then took 3 s to replan. When the change's one lease was over they could deliver 76% and 61% of their shares.
- **With the default lease.** A tester of the core played it on real processes with a lease of 120 s. The south was cut off at 8 s. At 10 s droop turned static, and the south's share went from 0.4 to 0.3 MW. The other two regions, whose shares did not change, had none of the static product armed for about 110 s, and were whole at 127 s. A dip to 49.75 Hz at 80 s got 0.20 of 1.2 MW, or 17%; with no cut it got 1.23 MW. In virtual time, with two regions, it got 15%. The checker does not see this, since for a lease it goes by the lesser product. So the test has a lease of 12 s, which the replanning outlasts.
- **Cause.** The south's droop plans cannot be cut until their leases end, and no region turns static until every shard's plans fit.
- **Tests.** `virtual.TestTheFleetIsStaticWithinALeaseThoughAShrinkingRegionIsCutOff` is expected to fail.
- **What is left.** The others could turn static at once if the south's plans counted as excess, as its responses would. But during a change the plans must keep wholly to the old contract or wholly to the new. One static plan is over the old droop line, and the south is over its new share. So the wait lasts until those leases end, which can be a whole lease, and replanning comes on top. Only a promise 5 that allowed such a mix would let the wait go. `capacity` shows the shortfall, and names the shard.
- **Attacked.** By reading only. The argument holds for a change that comes unannounced: while the south is over its new share, the plans must keep to the old line, so nothing may grow or turn static. It does not cover a block that was booked over a lease before. There the leases of a region that is to shrink could be cut to end soon after the block's start. That was not tried, and the test's change is not a block.
- **The way round.** Shrink in one change, and turn static a lease later. A region that is cut off then holds up nobody. In virtual time, with the default lease, the connected region was wholly static 25 s after the second change, whether the cut began before the first change or just before the second.
