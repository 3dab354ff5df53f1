# C920: a cut-off shard turns to a product in which a stood-down region still responds

Open.

- **Found by** a tester of [C623](C623-a-cut-off-shard-misses-a-sale.md)'s fix, on nine real nodes, from a lead of its author's.
- **Symptom.** The south sold 100 kW of `gb-static-ffr`, and the east was booked to turn to 100 kW more. The east's shard was cut off with its homes. A dip called the south, which was then disarmed. After the turn, a second dip got 209 kW of that product, where 100 kW was due. Without the cut it got 105 kW.
  That breaks promise 5 if a stood-down region's share counts as 0, as `share_w` has it. It is within 105% of the 200 kW that was sold.
- **Cause.** `State.arm` waits for no shard. The east's own schedule still has the south's share, so `Rollout.turning` finds room beside the south's responses.
- **Test.** `fleet.TestAShardThatTurnsByItselfLeavesRoomForAStandDownThatItMissed` is marked.
- **Why it is open.** Nothing was built. A cut-off shard cannot tell whether another region was disarmed, so each cure gives something up:
  - `disarm` could wait for that shard. It would then fail in the outages in which it is needed most.
  - A shard could turn as though all others were stood down. Each turn into a product that others sell would then be unarmed while the fleet group is away.
