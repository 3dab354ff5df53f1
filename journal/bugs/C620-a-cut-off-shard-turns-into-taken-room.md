# C620: a cut-off shard turned to a product that another region had filled

Fixed.

- **Found by** a tester of [growth beside an unheard shard](C405-growth-waits-for-a-dead-shard.md), on nine real nodes.
- **Symptom.** Three nodes were cut off with the east's shard, and kept their homes. One block raised the north from 1 to 100 kW of `gb-static-ffr`, and a dip called it. The next block handed that product to the east. A second dip got 208% of what was sold.
- **Cause.** A shard begins a block by itself, and takes the room that its fleet config leaves in the new product. That assumed that nobody had grown, which is so if the fleet group is away, and not if the shard is.
  Before C405's fix it took a first block that left the east alone. With the east lowered by 1 kW, the older programs kept to 105%.
- **Fix.** In `Config.At`, a region that turns leaves room for all that has been sold since its config's last change began, to regions that are stood down too.
- **Test.** `fleet.TestAShardThatTurnsByItselfLeavesRoomForGrowthThatItMissed` fails without the fix. On real nodes the second dip now has 104%.
- **Cost.** While the fleet group is away for more than one edge of a block, a region that turns leaves room for growth that never happened. It can lose at a later edge what it took at an earlier one.
- **Left.** A sale that the shard never heard of: [C623](C623-a-cut-off-shard-misses-a-sale.md).
