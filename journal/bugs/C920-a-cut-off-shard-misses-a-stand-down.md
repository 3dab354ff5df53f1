# C920: a cut-off shard turned to a product in which a stood-down region still responded

Fixed.

- **Found by** a tester of [C623](C623-a-cut-off-shard-misses-a-sale.md)'s fix, on nine real nodes, from a lead of its author's.
- **Symptom.** The south sold 100 kW of `gb-static-ffr`, and the east was booked to turn to 100 kW more. The east's shard was cut off with its homes. A dip called the south, which was then disarmed. After the turn, a second dip got 209 kW of that product, where 100 kW was due.
- **Cause.** A stand-down waits for no shard. The east's own schedule still had the south's share, so it found room beside the south's responses.
- **Fix.** Without the fleet group's order, a shard takes nothing of a product that another region may hold ([turns.go](../../internal/core/fleet/turns.go)). So it counts on no other region's share, and a stand-down that it misses changes nothing for it.
  Where all regions turn back to a product together, it takes no more than it last had of that.
- **Tests.** These fail without the fix: `fleet.TestAShardThatTurnsByItselfLeavesRoomForAStandDownThatItMissed`, `TestAProductThatComesBackIsHeldToItsOldShareUntilItIsOrdered`, `TestNoShardTakesByItselfWhatAnotherMayBeDelivering`,
  and `virtual.TestACutOffShardDoesNotTurnIntoTheResponsesOfARegionThatWasStoodDown`, whose second dip got 210%. It was not played again on real processes.
- **Cost.** While a shard and the fleet group are apart, its turn to a product that others sell is unarmed, and reported so. It keeps its earlier product for up to a lease. At other times the turn waits for one entry of the fleet group.
- **Why something must go.** A shard hears the same from a fleet group that is dead as from one that is cut off, and has recorded a stand-down. So it takes that room in both cases or in neither.
- **Not chosen.** `disarm` could wait for the shard, but it is promised not to, and would fail in the outages in which it is needed most. Or a shard could take no product at all by itself, which would also disarm a fleet that turns as one.
- **Left.** A share that goes back up after a block: [C1080](C1080-a-share-goes-back-up-beside-a-stand-down.md).

Attacked: a booked turn to another region's product, with no fault and with three of ten nodes paused for 9 s, kept 59 of 60 kW armed on real processes. The unheard stand-down itself was not reproduced there, even on the old code: it needs a cut between running nodes.
