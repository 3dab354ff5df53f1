# Settling on the shards' leaders

## The problem

`busy` has a million homes and seven dips in two minutes. Settling and fetching its statements took 5.7 minutes, and the target is one.

We played the same dips with 20,000 homes on five real nodes, and profiled the settling. The nodes used 10.2 s for 140,000 records, or 72 µs each.

- **One node did four fifths of it,** three shards at a time. The leaders only read their archives, and sent every report across the network.
- **Each statement was worked out three times:** for the revision, its chart and its CSV. The strays were then read one shard at a time.
- **A home's report is placed beside its neighbours,** since they can rule an event out. With dips 20 s apart that is four to seven reports for each record.
- 28% of the time was in growing slices, and 17% in the garbage collector.

**The roofline.** Decoding a report takes about 0.3 µs, placing it 0.3 µs, and writing a row 1.3 µs. With seven reports and two passes that is 10 µs a record: 70 s of processor for `busy`, or 2.5 s on its 28 cores.

## Options

| option | result |
|---|---|
| read more shards at once | Not built. The asking node has four cores, and each reader may hold 96 MB |
| store each revision's rows | Not built. It saves one pass, but 150 MB an event is more than the reports take |
| read only the event's own reports | Not built. It would change which reports are placed, and when a way back ends |
| cache each shard's part, so that excluding a home reads one shard | Not built. A live meter's ties change the inputs every few seconds, so the key would seldom match |
| **each shard's leader folds its own reports, and sends the totals, the series or the rows** | Chosen |

The asker trusts a leader no more than before, since a leader could always make up its own shard's reports. A leader must now distrust the asker, whose revision may be nonsense, so a job's panic is an error.
A node does three jobs at a time. In a storm the asker has one shard in hand, and its leader pauses before each page, as before.

A job can take minutes, so it has no timeout. The asker reads an empty page every 5 s, and gives the shard up when that fails.

## What each change gains

| change | by itself |
|---|---|
| folding on the leaders | No processor time. The work has three cores on every node, where it had three in all. Strays and the checks before closing had one |
| a draft's chart is kept for its revision | two passes in place of three |
| placing reuses its memory, an extract says how many reports it has, and a leader copies their bytes | `BenchmarkABusyShard`: 1.02 s of processor to 0.70, 620 MB allocated to 280, and 1.74 million allocations to 0.58 |
| closing asks each shard for the first entry that the statement can rest on | Nearly always no closed statement was cut after that, so nothing is folded again |
| the simulator fetches two statements at once | Not measured apart. It reads one's CSV while the nodes make the next |

All together, the same run of 20,000 homes used 5.7 s, or 40 µs a record. Both were single runs on a busy machine.

On seven separate machines, at 01cb53e5, `busy` was settled and fetched in **51 s** (one run).

## Neighbours that were too far

A statement read the event before it from up to five minutes away, which is the longest way back that a report can claim. Retention keeps whatever a statement has read, so two tests' exports had no reports.
No honest way back lasts over 75 s, and only those neighbours are read now.

## What is left

It is four times the roofline. A leader still encodes an extract and decodes it again, and a report in memory is nearly 300 bytes, so most of a home's reports miss the cache.
A full shard with all seven dips in reach passes 96 MB, and is then read in slices, twice over. [That has since been changed](settling-in-bundles.md).

## A wrong guess

We expected the CSV to matter, in the nodes or in the simulator. Making and encoding the rows was 7% of the benchmark.
