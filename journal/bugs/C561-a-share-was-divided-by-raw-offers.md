# C561: a region's share went to a shard that could not fill it

Fixed.

- **Found by** a tester of the fix of [C239](C239-relays-that-rise-together-in-a-cut.md), which caused it.
- **Symptom.** One shard of a region has batteries, and the other has cars that charge slowly. A sale within the sellable offer was accepted, and stayed at 87% while batteries had power to spare. It now reaches 98.9%.
- **Cause.** The sale was checked against the sum of the shards' sellable offers, but divided by their raw ones.
- **Fix.** `Parts.relieve` moves what is beyond a shard's sellable offer to shards that have some to spare. Dividing by sellable offers alone was not chosen: at a share of nothing, one battery would draw the whole region's part.
- **Test.** `shard.TestAShareGoesToTheShardThatCanFillIt` armed 84% without it.
- **Cost.** After a share grows, parts still move by only 2% at a time.
