# C411: a booked hour did not begin, for 1 kW that a dead shard had to give up

Fixed.

- **Found by** a tester of the reserve, on nine real nodes.
- **Symptom.** An hour raised the north from 20 to 100 kW, and lowered the east by 1 kW. The east's shard had lost its majority. Six leases in, the north was still ordered 20 kW.
- **Cause, fix and cost.** Those of [C405](C405-growth-waits-for-a-dead-shard.md).
- **Test.** `virtual.TestAShareGrowsWhileAShrinkingRegionsShardIsAway` fails without the fix.
- **Run again.** The north is ordered 99 kW, and the last kilowatt when the shard is back.
