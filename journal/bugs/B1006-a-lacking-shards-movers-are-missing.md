# B1006: a revision that lacks a shard has its movers as missing in another region

Fixed.

- **Found by** a tester of the cluster and the reserve, on nine real nodes at 1b2866d4.
- **Symptom.** Ten homes had been moved each way between north and coast. An event was settled while coast's shard had no majority. North's 40 records had the ten that had left, all `missing` though their reports were saved, and lacked the ten that had come.
  The revision said that it lacked a shard, and the next one was right. With no move, north's records were right in both.
- **Cause.** `Revision.GatherMovers` sees only the stays of the shards that answered, and `ownerOf` takes the last of those. It drops a device whose first shard is lacking.
- **Fix.** A shard's answer says when each mover left it, and a revision notes which shards of the routes were away. So a shard knows by itself which homes it had when the event began.
  One that went on to a shard that is away, and has no report here, is `unplaced`. A home that left before the upgrade is taken to have left when it was last heard.
- **Tests.** `settlement.TestWhileAShardIsAwayAnotherHasJustTheMoversThatItHadAtTheEvent` and `shard.TestAShardSaysWhenAHomeLeftItThoughThatWasBeforeTheUpgrade`. The tester's script passes.
- **Cost.** About 20 bytes for each departure, in each read of movers. Such a revision has no record of a home that was between two shards at the crossing.
