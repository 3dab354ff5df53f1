# K59: a dip in a hand-over lost pay

Fixed. A share for which a region's loads have no sum is refused, with one that they have: see [admission](../admission.md). The marked test is now `shard.TestARegionOfLikeCarsKeepsWhatItMaySellWithinTheTolerance`. [Some of it is still open](#still-open).

- **Found by** reading [our own account](../full-pay.md), which preferred this to a hole in the reserve.
- **Symptom.** With one region's homes cut off, a sound static fleet gave 104% in a dip, and lost a quarter of its pay.
- **Cause.** Shards planned for 104.9% in a hand-over, and in a late swap of products. The buyer pays in full up to 103%, so the fleet was wrong, and not the score.
- **Fix.** The surplus stops at the product's tolerance, if that is under the ceiling.
- **Test.** `virtual.TestADipInAHandOverIsPaidInFull` has an error of 4.0% without the fix, and 2.4% with it.
- **Cost.** Under static and droop, a hand-over has two points less of surplus to pay for its lag. The tests of hand-overs still keep their 97%.
- **A small fleet with no batteries** passed 103% by one load, since any load could fill any gap. A car that would do so now leaves a gap of up to 3% to the heaters, if they have enough to spare. And while loads alone are over 103%, any that is not needed leaves at once.
  In `shard.TestASmallRegionOfLoadsKeepsWithinTheTolerance`, regions of 100 kW were over for 0.61% of the time, and now for 0.10%. The first rule alone gives 0.20%, and the second alone 0.56%. The time under 97% went from 0.80% to 0.89%.
- **What is left.** A car still fills a larger gap, for the moment until a smaller load leaves. And some fleets have no right sum: thirteen cars of 7.36 kW are 95.7% of 100 kW, and fourteen are 103.04%. `shard.TestARegionOfLikeCarsKeepsWithinTheTolerance` is expected to fail.
- **Attacked.** By reading only, which found nothing.

Attacked: a second reader played tests again with weak batteries, in simulation only, and found [C1180](C1180-a-tiny-droop-region-with-weak-batteries-is-short.md).

## Still open

A cluster's first contract is not checked against its homes, so it can be short for good, as in [V3009](V3007-schedules-that-still-fail.md). It could be checked once they are heard. No test is marked for it yet.
