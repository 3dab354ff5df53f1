# C1080: a cut-off shard goes back to its share beside a region that was stood down

Fixed: a share comes back without the fleet group only once every other region's shards have shown that they know of no later change. See [the tolerance](../tolerance.md#a-share-that-comes-back-unheard).

- **Found by** the author of [C920](C920-a-cut-off-shard-misses-a-stand-down.md)'s fix, with a random test of the fleet config. It has not been played on real processes.
- **Symptom.** Two regions sell 1,000 W each. The coast's shard is cut off from before a block in which it sells nothing. The north responds in that block, and is disarmed. When the block ends the coast goes back to 1,000 W, beside the north's responses. No contract since those began has had more than 1,000 W.
  The total stays within the last contract that every shard had heard, and the change from that one is still shown as under way.
- **Cause.** A shard that misses a whole block returns by itself to what the fleet group last ordered, if its own schedule has room for all of that.
- **What failed.** Allowing that only where no other region has a share. `fleet.TestNoShareGoesBackUpWhileAnotherMustShrink` then fails: it demands that shares come back while the fleet group is away, and a shard cannot tell that from being cut off.
  So one of three must go: that return, a stand-down that waits for no shard, or this reading of promise 5.
- **Test.** `fleet.TestAShareThatGoesBackUpLeavesRoomForAStandDownThatItMissed`.
