# C121: with a short lease, droop plans lapsed when a leader was killed

Fixed. [Products share only watts](../products-share-watts.md), so no region waits to turn static, and droop plans have the whole lease. The rest of this page is from before that.

- **Background.** The fix of [C20](C20-cut-off-region-delays-a-change.md) caused it. The first fix of this had a cost with a lease under 12 s.
- **Found by** a tester of that fix, on real processes, at 0070ea2.
- **Symptom.** Under droop, with two regions, a lease of 8 s and the home network, a leader was killed seven times. In two runs 6 and 4 homes of 3,300 lapsed. Before that fix none did, nor with a lease of 12 s.
- **Cause.** Plans were cut to 5.3 s, and so had as little as 3.7 s left when they were due for renewal. A failover and a lost packet can take that.
- **Fix.** A plan is not cut so far that under 6 s would be left, which is what a lease of 12 s leaves (`handover.failoverTime`).
- **Test.** `handover.TestDroopPlansAreNotShortenedIntoTheTimeForAFailover` fails without it. It holds the lengths only: the lapses are too rare for a sure test.
- **Run again.** The same run on real processes lapsed nobody, once.
- **Cost.** With a lease under 12 s, C20 is back in part: the others can turn static late if a shrinking region is cut off just then. A killed leader is far more common.
- **Left at the time.** `virtual.TestTheFleetIsStaticWithinAShortLeaseThoughAShrinkingRegionIsCutOff` was expected to fail. With a lease of 8 s, under 200 W of 140 kW were armed when the change's lease was over, in each of 40 plays.
  The attempt that failed is the cut that this fix undid: 8 s cannot hold a check-in, a failover and the time to replan.
- **Not tried.** A contract whose own lease is under 8 s leaves less than 6 s in any case.
- **Attacked.** By a second person, by reading only. No plan is longer than the lease, or shorter than before. At a lease of 12 s, a check-in over 2 s also leaves less than 3.5 s to replan: 2.9 s with one of 2.5 s. That was not run.
