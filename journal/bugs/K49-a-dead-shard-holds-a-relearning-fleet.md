# K49: after a restore or a loss, one dead shard keeps every other from raising a share

Fixed after a shard's loss. Open after a restore, or a loss in the fleet group, where no fix exists.

- **Found by** the author of [the hold](O121-restored-shards-raised-shares-alone.md), by reading.
- **Symptom.** No home's share rose until every shard had relearnt its plans. In virtual time, a region whose plans had ended in the outage stayed at 0 W while another's shard was down.
- **Cause.** The hold was one switch for the whole fleet. Every lender forgets its loans in the new epoch, while an unheard shard may go on renewing what it borrowed.
- **Fix.** If only shards have lost entries, the fleet group still knows each share and cover. Once all others have relearnt, and a shard has been silent for a lease, the regions of its product are ordered down by its whole cover.
  When they have shrunk, the hold ends. Later growth leaves that room too, until the shard is back ([absent.go](../../internal/core/fleet/absent.go)).
- **Tests.** `fleet.TestOneDeadShardDoesNotHoldTheOthersAfterALoss` and `virtual.TestAfterAShardsLossTheOthersAreArmedThoughOneStaysDown` fail without it. `TestTheOthersLeaveRoomForAllThatAnAbsentShardMayHaveBorrowed` and `TestTheHoldOutlastsAnAbsentShardUnlessItsShareIsKnownAndRoomIsMade` guard promise 5.
- **Run again.** On fifteen real nodes a region of 90 kW armed 80 kW while the other shard stayed down, and all once it was back.
- **Cost.** The others lose that cover between them, though the shard may have borrowed nothing. A shard whose own lease had lapsed withholds the absent one's part of that as well. The hold stays while a change of product is unfinished.
- **Not chosen.** Each shard could raise its plans to its share less the whole cover. That cuts no plan, but among eight equal shards it leaves 75%, where this leaves 96%.
- **Why the rest has no fix.** The forgotten entries may have moved the whole contract to the unheard shard, which may be running, cut off, and renewing it. Every other shard hears the same as if it were dead, and any raise is then over the contract. Going on without it once gave 131%.
  `fleet.TestOneDeadShardDoesNotHoldTheOthersAfterARestore` is marked.
