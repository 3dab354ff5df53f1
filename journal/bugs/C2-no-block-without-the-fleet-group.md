# No block began while the fleet group was away

- **Status.** Mended for promise 5, and for what is shown, scored and paid. **Open** for a share that is to grow.
- **Found by.** The review of 4872d94.
- **Symptom.** With the fleet group short of a majority, sound shards renewed 144 kW against a block of 80 kW. The API showed the old contract, with no shortfall.
- **Cause.** Only an entry of the fleet group began a block.
- **Fix.** Every node holds the schedule, so it takes the first step of a change by itself: the lesser of the ordered contract and the due one (`fleet.Config.At`). Shards are assigned that, and `capacity` shows what is due. When the block ends they go back up to what the fleet group last ordered, [if the next contract has room for all of that](C40-back-to-back-blocks-overshot.md). Sales are [dated from the schedule](B1-blocks-listed-half-an-hour-late.md).
- **Tests.** `virtual.TestABlockBeginsWhileTheFleetGroupIsAway`, `TestAWholeBlockPassesWhileTheFleetGroupIsAway` and `TestABlockIsShownAsSoldWhileTheFleetGroupIsDown` fail on the old code. `TestAShareGrowsWhileTheFleetGroupIsAway` is expected to fail.
- **Run again.** The review's three cases and its guard pass. Hand-over schedule 4100084 is kept, and passes under orders 1 to 3.
- **Cost.** A shard's assignment can change within one revision. The log entry and the snapshot changed.
- **What is left.** No share grows past the fleet group's last order, or back towards it while another must shrink, and droop does not turn static, until that group is back. The shortfall is shown. A node cannot tell a fleet group that is down from one that it cannot hear, and that one may have cancelled the block and given the share to another region. Growing would then break promise 5 for as long as the cut lasted, so it was not built.
- **Attacked.** The review's three cases and its guard pass at 10da2df. On real processes, two blocks with no gap between them broke promise 5: that is [C40](C40-back-to-back-blocks-overshot.md), now mended.
