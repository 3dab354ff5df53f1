# Settling a bundle of homes at a time

## The problem

With [settling on the leaders](settling-on-the-leaders.md), `busy`'s seven statements still took 50 to 66 s, and a node's memory rose from 1.9 to 2.6 GB as they began.

A report is about 55 bytes encoded, and over 300 decoded. A leader decoded all of a shard's that were in reach, which in `busy` is up to seven a home. A full shard's passed the limit of 96 MB,
so it was read in two slices to be counted, and in two more to be made final. All of that was done again for the CSV. A node does three such jobs at once.

**The roofline.** Unpacking a report takes 0.45 µs, decoding it 0.2 and placing it 0.4. Six reports and one row make 8 µs a record, if each is done once.

## What was built

`BenchmarkABusyShard` settles and exports the middle dip of seven, for 50,000 homes. Its time includes making the blocks up, and no unpacking. These are three runs each, on a busy machine; the first two rows were in turn.

| | processor, s | peak memory, MB |
|---|---|---|
| before | 1.64 to 1.80 | 325 to 411 |
| reports stay encoded, sorted into bundles of 384 homes. One bundle is decoded at a time, into the same memory, and only the event's own reports are kept | 1.08 to 1.15 | 96 to 104 |
| and the leader writes the rows while it settles, and holds them for the fetch | 0.70 to 0.74 | 96 to 102 |

Bundles follow the roster, so rows come out in order and the sort is gone. If even the encoded reports do not fit, the last bundles are dropped and read again.
Rows are held only for a cut of 1,000 homes or more, up to 48 MB a node, and are used once. They are made again if a name has been erased since, or after a loss or a theft. An event that the cluster settles by itself has none made.

**CSV is compressed** for a client that accepts gzip, as Go's does. A million records are 150 MB, and those machines' links carried about 45 MB a second. So by arithmetic seven downloads took 23 s of the 50. That was not measured apart.
It costs the node that is asked about 0.7 µs a record, which makes a download over a much faster link slower.

## What lost

| option | |
|---|---|
| make a record final as soon as it is folded, unless the whole shard's tally could change it | Not built. It would free 30 MB more a job, but the others' rows would then have to be put back in order |
| one pass for all seven events | Not built. Each revision has its own cut and its own surroundings |
| read a short code from one word, when unpacking | 0.45 to 0.36 µs a report, which is 3% of settling. Not kept |
| read the wider context only for the homes that are in doubt | Not built: see below |

## Wrong guesses

- We thought that one doubtful home in each shard made it read ten minutes more each way. We counted: none of 160 jobs did.
- The first version was no faster on real nodes. What the homes agree on about an event's time was worked out, with two sorts, for each slice. That had been once or twice a shard, and was now 130 times. The benchmark had not been run.
- At a twentieth of `busy`'s size, bundles alone saved no processor time that we could see, since no shard there had needed slices. The highest node's peak fell from 616 to 454 MB, together with [the other changes](node-memory.md).

## What is left

A leader decodes each report to see whether it is wanted, and the bundle decodes it again. Each of seven close events still places the same reports.
