# No block began while the fleet group was away

- **Status.** Mended for promise 5, and for what is shown, scored and paid. **Open** for a share that is to grow.
- **Found by.** The review of 4872d94.
- **Symptom.** With the fleet group short of a majority, sound shards renewed 144 kW against a block of 80 kW. The API showed the old contract, with no shortfall.
- **Cause.** Only an entry of the fleet group began a block.
- **Fix.** Every node holds the schedule, so it takes the first step of a change by itself: the lesser of the ordered contract and the due one (`fleet.Config.At`). Shards are assigned that, and `capacity` shows what is due. When the block ends they go back up to what the fleet group last ordered, [if the next contract has room for all of that](C40-back-to-back-blocks-overshot.md). Sales are [dated from the schedule](B1-blocks-listed-half-an-hour-late.md).
- **Tests.** `virtual.TestABlockBeginsWhileTheFleetGroupIsAway`, `TestAWholeBlockPassesWhileTheFleetGroupIsAway` and `TestABlockIsShownAsSoldWhileTheFleetGroupIsDown` fail on the old code. `TestAShareGrowsWhileTheFleetGroupIsAway` is expected to fail.
- **Run again.** The review's three cases and its guard pass. Hand-over schedule 4100084 is kept, and passes under orders 1 to 3.
- **Cost.** A shard's assignment can change within one revision. The log entry and the snapshot changed.
- **What is left.** No share grows past the fleet group's last order, or back towards it while another must shrink, and droop does not turn static, until that group is back. The shortfall is shown.
- **The attempt.** Each node ordered by itself any due contract that took nothing from anyone. `TestAShareGrowsWhileTheFleetGroupIsAway` then passed, and `TestAShareDoesNotGrowForABlockThatWasCancelledUnheard` broke promise 5. So it was undone.
- **Why.** In the first test three nodes are dead. In the second they are only cut off, and confirm that the block is cancelled. The shard's nodes hear the same in both, so they grow in both or in neither.
  That holds for as long as a majority of the fleet group can confirm a cancellation alone. It could be made to wait for the shard, as [a smaller contract now does](C61-smaller-contract-confirmed-unheard.md).
  The fleet group would then have to count every growth that an unheard shard might have taken, and nodes would have to [doubt their clocks](C8-block-begun-by-wrong-clocks.md) without it. That was not built. So this is no proof that nothing can mend it.
- **Attacked.** The review's three cases and its guard pass at 10da2df. On real processes, two blocks with no gap between them broke promise 5: that is [C40](C40-back-to-back-blocks-overshot.md), now mended.
  Another tester read the argument under **Why**. It holds as far as it claims: for a cancellation that the fleet group confirms alone, which it still does. It is no proof that nothing can mend the rest.
- **The second attempt** built that wait, and is the variant `grow-alone`. `TestAShareGrowsWhileTheFleetGroupIsAway` passed, and the unheard cancellation was refused, so its test fails for that reason instead: the operator can no longer cancel a block while a shard is away.
  But `TestABlockDoesNotBeginByClocksThatTheLiveMeterContradicts` had 204% of the contract in force. Only the fleet group's leader waits for the meter before it lets a share grow. A shortfall that is shown is the lesser harm, so it is not in the product.
- **Why the rest has no fix.** A stand-down is promised to wait for no shard, so growth cannot be made safe by a cancellation that waits. In the marked test, let the three nodes be cut off in place of dead, and let the operator disarm the north before its block.
  The shard's nodes hear the same, and would grow to 170 kW, where no contract that was ever due had more than 140 kW. The cure of growing only within an hour of last hearing the fleet group fails in the same way, unless `disarm` waits in that hour. See [C920](C920-a-cut-off-shard-misses-a-stand-down.md).
