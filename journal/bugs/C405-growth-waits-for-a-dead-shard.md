# C405: one dead shard kept the whole fleet at 0 W after `arm --all`

Fixed.

- **Found by** a tester of the reserve, on nine real nodes.
- **Symptom.** One shard of three had no majority. After `disarm --all` and `arm --all`, the two sound regions were still ordered 0 W of 200 kW six leases later.
- **Cause.** `NextStep` took the excess of an unheard shard as unbounded, unless its region had [nothing to give up](C18-absent-shard-stopped-all-growth.md).
- **Fix.** It has a bound, in [unheard.go](../../internal/core/fleet/unheard.go). What a shard has in use or on loan, less what it has borrowed, never rises above a share that it was given. Its lenders count what it has borrowed.
  - So it counts for its part of `Rollout.Limit`: in watts, and in each product that its region has had since the last change finished. Any part that was moving between its region's shards counts too.
  - If it has only been told to grow since its last summary, that summary is a closer bound. So what it freed before it died stays free.
  - It needs no room to grow back to what it may hold anyway.
  - Once no heard shard has more to free, any growth is ordered. The usual least step, 1% of the contract, would leave a small region at nothing.
  - The change still does not finish while such a shard may hold more than it is ordered.
- **Also mended.** Where a relearning ended in the middle of a change of product, shares were raised and `Limit` was not. The bound relies on it.
- **Tests.** `fleet.TestOthersGrowByAllThatAnUnheardShardCannotHold` and `TestWhatAShardFreedBeforeItDiedStaysFree` fail without the fix. `TestNoGrowthTakesWhatAnUnheardShardMayHold` guards promise 5, in 300 drawn runs of changes.
- **Run again.** Both regions are ordered in full at the script's first look, and also cover for the dead shard.
- **Cost.** A change can take a few more revisions, each with a line in the audit log. While a contract is only proposed, for 30 s at most unless a loss leaves it in doubt, growth still waits: an unheard shard may have turned to the proposal's product.
- **What failed.** Counting the dead shard's excess once, before each step, was ruled out by arithmetic. Its own region takes a third of every step, so the others would get 67%, 89%, 96% and then stop short of their shares.
  The drawn test's first failure was its own: it took a region that turns to another product, and keeps its watts, for one that grows.
- **Attacked.** On nine real nodes, six of seven drawn runs of blocks, products, dips and cuts kept to 105%, by what the homes held. The other is [C624](C624-a-cut-off-region-stays-over-a-block.md). A run that was aimed at a cut-off shard which turns by itself reached 208%: [C620](C620-a-cut-off-shard-turns-into-taken-room.md) and [C623](C623-a-cut-off-shard-misses-a-sale.md). Regions of several shards were only read.
