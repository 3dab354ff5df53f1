# C623: a cut-off shard turns to a product that was sold elsewhere after the cut

Fixed.

- **Found by** the tester of [C620](C620-a-cut-off-shard-turns-into-taken-room.md), on nine real nodes.
- **Symptom.** As there, 208%, but the north's larger block is booked after the east's shard is cut off. It lasts until the north's plans and responses end.
- **Cause.** The booking takes nothing from the east, so it does not wait for it. The east's schedule shows the product as free.
- **Fix.** A sale waits for every shard whose booked turn it narrows, as it does for one that loses by it ([turns.go](../../internal/core/fleet/turns.go)). That is so if another region would have more of the product before the turn, or less from the turn on.
  A shard that is cut off with the proposal leaves room under both schedules.
- **Tests.** These fail without the fix: `fleet.TestAShardThatTurnsByItselfLeavesRoomForASaleThatItMissed`, `TestAShardThatTurnsByItselfLeavesRoomForASaleThatWasProposed`, as did one of which sales wait.
- **Run again.** On nine real nodes such a booking is refused, and the shard is named. One for after the turn is taken, and so are both without the cut.
- **Cost.** While a shard is away, such sales are refused, however far off its turn is. At other times they take two entries in the log.
- **Not chosen.** A region could gain no product without the fleet group. But then each turn would lose its reserve whenever that group is away.
- **Attacked.** With the dips played again, the older programs gave 209 kW of 101 kW, and these 106 kW. A stand-down still goes unheard ([C920](C920-a-cut-off-shard-misses-a-stand-down.md)), and the cost reaches plain changes ([C922](C922-a-distant-turn-blocks-plain-changes.md)).
- **Replaced.** C920's fix is simpler, and fewer sales wait. `TestASaleWaitsForAShardOnlyIfThatWouldTakeItsRoom` says which.
