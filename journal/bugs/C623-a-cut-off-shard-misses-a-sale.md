# C623: a cut-off shard turns to a product that was sold elsewhere after the cut

Open.

- **Found by** the tester of [C620](C620-a-cut-off-shard-turns-into-taken-room.md), on nine real nodes.
- **Symptom.** As there, 208%, but the north's larger block is booked after the east's shard is cut off. It lasts until the north's plans and responses end.
- **Cause.** The booking takes nothing from the east, so it does not wait for it. The east's schedule shows the product as free.
- **Not attempted,** since each way costs reserve. A region could gain no product without the fleet group, even one that nobody else sells. Or a sale could wait for every shard that is later to turn to its product.
- **Test.** `fleet.TestAShardThatTurnsByItselfLeavesRoomForASaleThatItMissed`, marked as a known bug.
