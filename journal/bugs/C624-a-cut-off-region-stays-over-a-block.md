# C624: a cut-off region stayed over a smaller block for more than a lease

Open.

- **Found by** a tester of [growth beside an unheard shard](C405-growth-waits-for-a-dead-shard.md), in a drawn run on nine real nodes.
- **Symptom.** Four nodes were cut off, with the majorities of the north's and the east's shards. One block turned the north from `static` to 100 kW of `nordic-ffr`, and 24 s later the next lowered that to 50 kW. After 16 s more, under a lease of 12 s, its homes held 64 to 75 kW. That was in four runs of four, one of them with programs from before C405's fix. Without the cut they held 50.5 kW.
- **Cause.** Not traced, for lack of time. Six seconds into the block, a cut-off node showed the north as ordered 50 kW, with no loan, a ceiling of 87 kW, and nothing armed.
- **Test.** None yet.
