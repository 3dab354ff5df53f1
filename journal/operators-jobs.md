# An operator's jobs, at 2.4 million homes

## The problem

On four shared cores, 7561ec7a took 187 s to enrol 2.4 million homes, 47 s to restart a node and 8 s to exclude one home, and revoked 37 a second. We aimed at five times faster.

## Measured

`experiments/jobs` runs five real nodes, and times each job through the command line, and so through the API. It checks that every home's record is there.

**2.4 million homes in 48 shards.** One run of each, side by side on a quiet machine, with 16 cores each for the nodes and the command. In seconds:

| | 7561ec7a | f67f1cbe | |
|---|---|---|---|
| enrol | 103 | 88 | missed |
| settle | 5.6 | 2.5 | |
| export CSV | 6.3 | 2.5 | |
| export Parquet | 6.1 | 8.1 | slower: see below |
| exclude one home | 4.7 | 1.2 | |
| close | 6.5 | 1.5 | |
| strays | 9.1 | 1.0 | |
| revoke, a second | 250 | 14,700 | of 500, and of 50,000 |
| backup; incremental | 9.3 | 8.4; 5.9 | 593 and 463 MB, with one event |
| restart; refill | 5.8; 6.7 | 6.6; 5.8 | missed |
| restore | 5.7 | 10.7 | slower: see below |
| then start; until enrolment works | 7.0; 32 | 5.9; 9.8 | |

**240,000 homes.** Three runs of each in turn, on four cores of a busy machine.

| | 7561ec7a | 8f4ebbc0 |
|---|---|---|
| enrol | 14, 18, 15 | 26, 35, 21 |
| settle | 1.7, 2.3, 1.1 | 0.9, 0.7, 0.5 |
| export CSV | 2.0, 4.4, 1.3 | 1.2, 1.0, 1.3 |
| export Parquet | 1.7, 4.1, 1.3 | 1.9, 2.0, 2.2 |
| exclude one home | 1.7, 2.6, 1.4 | 0.6, 1.1, 0.5 |
| close | 2.1, 3.6, 1.5 | 0.8, 1.1, 0.8 |
| strays | 2.3, 2.6, 1.5 | 0.7, 1.0, 0.5 |
| revoke, a second | 120, 120, 125 | 6,250, 5,260, 5,560 |

## What did it

**Revoking.** Each revocation took two reads of its shard and three log entries, and a shard obeys one order at a time. One order now has many devices, and one request up to 1,000.
What remains is mostly a signature to make and to check for each. Merging orders in the queue was the other way, but it leaves the requests and the reads.
The price is that one audit entry names them all, in the same words, with semicolons between. A restore reads both forms.

**Statements** are [worked out on the leaders](settling-on-the-leaders.md). Excluding a home is still one whole settling.

**Enrolment after a restore** waits for every name to be claimed again. Eight shards are now read at once, into [a cheaper register](ten-years-of-books.md).

## What was missed

**Enrolling** is bound by the processor, and two thirds of that is new: each of a home's five seats works out its pair key, 52 s of 78 for 240,000 homes. That is what makes a storm cheap, and it takes half of each node's cores.
Here five nodes share their cores, so it takes them all, and at 240,000 enrolling is slower than it was. Putting it off would move it onto the homes' handshakes, or into their first storm.
The rest is about 100 µs a home, and no part is over a fifth: JSON in the API, JSON in the fleet group's log, and growing the shards' arrays.
The client now has eight requests in flight, and writes credentials while the next are enrolled. Neither was measured by itself.

**A restart** was not worked on. It reads 48 snapshots, and starts the pairing again.

**Two jobs got slower.** Parquet's rows now cross the network, and one goroutine both decoded and wrote them. A restore decoded each snapshot five times, one after another, as it always had; we did not find what made that dearer.
Decoding now overlaps writing, and a restore decodes each snapshot once, on every core. At 120,000 homes that took Parquet from 0.5 s to 0.4, and a restore from 0.8 s to 0.6 (one run). Neither was timed again at 2.4 million.

## A list that fitted only in parts

A dry run checked each 10,000 devices alone, so a file of 250,001 for one shard was refused only after 240,001 had been enrolled.
Each part's answer now says how many devices are new, and a last dry run checks their sum against the tokens' limit and the disks. A shard that fills because it cannot split still stops a list partway.

## The second pass

**Five times faster is still missed** for enrolling, a restart and excluding a home. Enrolling is no longer slower than it was.

**240,000 homes on four quiet cores,** three runs of each in turn, in seconds:

| | 7561ec7a | b8940dff |
|---|---|---|
| enrol | 10.2, 8.9, 9.0 | 8.8, 9.4, 8.1 |
| then [pair keys](pair-keys.md), on half of the cores | none | about 21, in all three |
| restart | 2.2, 2.0, 2.2 | 1.8, 2.0, 1.9 |

After a restart the nodes were at rest at once. They no longer work their keys out again.

**2.4 million homes.** One run of each, side by side on 16 cores each.

| | 7561ec7a | b8940dff | times faster |
|---|---|---|---|
| enrol | 110 | 54 | 2.0 |
| then until the nodes rest | 8 | 59 | with that, none |
| settle | 7.5 | 2.6 | 2.9 |
| export CSV | 6.4 | 3.2 | 2.0 |
| export Parquet | 6.2 | 3.0 | 2.1 |
| exclude one home | 4.3 | 1.5 | 2.9 |
| close | 6.3 | 1.7 | 3.7 |
| strays | 9.2 | 0.7 | 13 |
| backup | 6.3 | 6.6 | none |
| restart | 5.4 | 5.1 | none |

**The restore was not timed at this size.** Both runs were cut off while the harness waited for a rest that never came. At 96,000 homes, on three crowded cores, it took 0.5 and 0.4 s before, and 0.6, 3.4 and 0.6 s after.
The machine was starved in the slow run, and in a third of the old build, which did not finish.

| change | gain |
|---|---|
| Parquet's row groups are made at once | with the first pass's overlap, 8.1 s to 3.0 |
| a large node does up to twelve jobs at once, not three | none seen: settling took 2.5 s before and 2.6 after, and excluding 1.2 and 1.5. Five nodes on 16 cores had no core to spare. Blocks must now be unpacked, too |
| the client decodes and checks credentials while its next requests are in flight; rosters grow to a stated size in long steps | not measured apart |

**Where the time is.** An enrolment of 58 s on 32 cores spent 8 s reading and checking the file, 6 s in the dry run, and 43 s enrolling. A shard obeys one order at a time, and each took 23 ms and then 50 ms for its receipt.
With 240 orders for each shard that alone is 17 s. The command itself takes 35 to 45 µs a home, on JSON and checks. Five times faster would need orders that do not wait for receipts, and a leaner answer.

A restart cannot take under 1.1 s, since a replica stays silent until any vote that it gave has lapsed. The rest is replaying the log, and touching 730 bytes a home for the first time. Reading the snapshots during that silence was not tried.
Excluding a home still settles every shard.

## The third pass

**Five times faster is missed again** for enrolling, a restart and excluding a home. With its pairing, enrolling takes longer than at 7561ec7a. A restore is faster than it was there.

2.4 million homes. The two builds ran side by side on a quiet EPYC, with 16 cores each for five nodes and the command. There were three runs, and the halves were swapped for the second. In seconds:

| | 7561ec7a | e757fcf1 | times faster |
|---|---|---|---|
| enrol | 82, 78, 81 | 37, 34, 38 | 2.2 |
| then pairing, less the 4 s that show it has ended | none | 59, 55, 59 | with that, 0.85 |
| restart | 4.1, 3.7, 3.7 | 2.5, 2.5, 2.5 | 1.5 |
| refill an empty node | 9.7, 10.1, 9.8 | 3.1, 3.2, 3.1 | 3.2 |
| backup | 5.0, 5.1, 5.3 | 4.1, 4.6, 4.3 | 1.2 |
| restore, with no event | 3.0, 3.2 | 2.2, 2.8 | 1.3 |
| then start; until enrolment works | 6.1, 6.5; 29, 30 | 4.0, 3.8; 6.3, 6.1 | 1.6; 4.8 |
| a page of 100; of 10,000; a search; the newest | | at most 0.05; 0.41; 0.05; 0.04 | |
| *only the third run had an event:* | | | |
| settle | 4.7 | 1.4 | 3.3 |
| exclude one home | 4.2 | 1.4 | 3.0 |
| backup; restore | 7.2; 6.3 | 6.8; 3.7 | 1.1; 1.7 |

The restarts had no event to replay, and the machine's memory had been touched beforehand. So both builds are quicker than in the second pass, whose ratios were 2.0 for enrolling and 1.1 for a restart.

### Rooflines

| job | the aim | processor time | least on 16 cores | |
|---|---|---|---|---|
| enrol | 16 s | 343 to 369 s | 22 s | The bytes alone, 1.7 GB of credentials, would take about 2 s. JSON and first touching five copies of each home take most of the rest |
| pairing | | 786 to 854 s | 38 s | 12 million X25519 at 51 µs. That alone is over twice the aim. On five machines of 16 cores it would be 8 s |
| restart | 0.75 s | 20 s | 1.1 s of silence | The aim is below what promise 6 allows. Replaying the log takes the other 1.3 s, and must wait for a leader to say what is committed |
| exclude | 0.84 s | 16 s | 1.0 s | It settles every shard again |
| restore | | 23 s | 1.5 s | It writes five copies of the backup |

### Each change

Processor time is from 240,000 homes on three busy cores, one run each.

| change | gain by itself |
|---|---|
| enrolments that wait for one shard share a receipt; the command writes credentials as they come, where it had rounds | not timed apart, and at most the step from 2.0 to 2.2 |
| applicants are relayed as CBOR, and members sent as a snapshot has them | with the next, the nodes took 14.6 s to enrol, from 16.7. Claiming names after a restore took 2.9 s, from 8.0 |
| the register is searched by interpolation | 0.28 s, from 0.54 |
| the client decodes long answers with segmentio's JSON | 3.8 µs a credential, from 14.8. Go's coming library took 7.3 |
| [the disk is read during the quiet start](bugs/N281-the-quiet-start-began-late.md) | most of the restart's gain, since its processor time is the same |
| a restore writes four groups at once, reads a frame in one piece, and decodes each history once | from 1.9 times slower than 7561ec7a in the first pass to 1.7 times faster, with that pass's untimed change |

**Wrong guess:** that waiting for receipts was what kept enrolling from five times. With it gone, the cores were still two thirds busy, and the work itself was too much.

**Not built.**

- The faster JSON on the nodes, which would save about 10 µs a home of 145. It uses unsafe code, and they read what anyone with a token sends.
- Keeping each shard's part of the last revision, so that an exclusion settles one shard. A live meter changes a revision's inputs all the time, and an exclusion comes days later. It would gain in this benchmark, and seldom in service.
- Saving the commit index, so that a node could replay during its silence. It would gain about a second.

## The first case again: four cores

The figures that we set out to beat were from five nodes on four cores, and no later pass had repeated that. Here the builds ran side by side on a quiet EPYC, with 2.4 million homes and one event.
Each had one cluster, so three figures are three tries on it. In seconds:

| | first seen | 7561ec7a | now | times faster |
|---|---|---|---|---|
| enrol | 187 | 143 | 83, and then 205 [to pair](pair-keys.md#pairing-on-the-cores-that-an-enrolment-leaves-idle) | 1.7; with that, 0.5 |
| exclude one home | 8 | 9.0, 8.7, 7.2 | 5.3, 4.8, 4.5 | 1.8 |
| restart, with the event to replay | 47 | 32, 33, 37 | 19, 20, 22 | 1.6 |
| that node's peak, GB | | 3.4 to 3.5 | 2.6 | |
| settle | | 6.2 | 6.0 | none |
| export CSV | | 9.0 | 3.5 | 2.6 |
| export Parquet | | 6.8 | 11.3 | **0.6** |
| close | | 8.2 | 6.3 | 1.3 |
| strays | | 15.1 | 2.5 | 6 |
| backup | | 7.6 | 7.1 | none |

**So five times faster is missed for all three.**

**Wrong guess:** that a restart of 2.5 s and an exclusion of 1.4 s had met the aim. Those had 16 cores, and the restart had no event. Much of settling's gain is from using more cores, and on four there are none.
Here a restart takes 69 to 80 s of the five nodes' processor time. We did not profile it at this size, but replaying the event is what differs. A snapshot soon after each storm should spare that.

The first restart, of 47 s, followed a backup, which takes snapshots. So it probably had no event to replay. We meant to time that case too, but the run reached its time limit first.

Parquet's rows are encoded as CBOR, sent and decoded, which costs 43 s of processor where 7561ec7a took 25. On 16 cores that is hidden.

## Progress

Enrolling, revoking, listing, a statement's CSV, `restore` and `restore-node` draw a bar. A backup, a Parquet file and retention's export count megabytes, and `pay --out` counts homes: nobody knows their totals beforehand.
A restore shows nothing while it checks the file's signature.

## The fourth pass

[The benchmarks' runs](benchmark-runs.md#an-operators-jobs) have the times, on four cores with the builds in turn. **Five times faster is still missed for all three.**
A restart is 2.5 times faster than at 7561ec7a, and an exclusion 1.6 times. Parquet and settling are about level with it.
**Enrolling still takes 1.7 times as long, with its pairing,** where the third pass had twice. That is at 1.2 million homes, since six runs of the full size did not fit in the time.
With all four cores full, the nodes spent 43 to 48 µs on each key, and not the 33 of a single call.

**The run matters as much as the build.** 7561ec7a restarted in 11 to 13 s here, and in 32 to 37 s in the third pass. So the 4 s here must not be set beside the 19 to 22 there.
Here the homes reported on all 32 cores, which should make fewer and larger entries, and the builds did not run side by side.

### What each change gained

| change | gain by itself |
|---|---|
| [CIRCL](pair-keys.md#circl-and-why-there-are-still-five-agreements) | 30% of an agreement |
| a row's cells go straight to bytes, and from there to Parquet's columns, with no CBOR and no reflection | with the next, a Parquet file of 240,000 homes took 1.1, 1.3 and 1.1 s of the nodes' processor, from 2.2, 2.1 and 2.1. Both formats kept their bytes |
| rows are compressed a bundle at a time; an extract and its index are made at their full size | not timed apart. CSV took 1.8, 1.6 and 1.0 s, from 1.7, 1.3 and 1.4, which shows nothing |
| a snapshot follows a burst of entries | a restarted node spent 5.1 µs a home on its shards, from 8.5. Those are single profiles, at 1.2 million homes and at 240,000 |
| a sweep reads a lapsed account only when there is news of calm; a restored roster's index has its full size at once | they were 2.5 and 0.6 s of that node's 8.8. It was not profiled again. The first helps only where homes have fallen silent, as these do |

**When to take a snapshot.** A full shard's enrolment and one storm came to less than the 8 MiB at which one was due, so a restart replayed both.

| option | |
|---|---|
| a quarter of the limit | A full shard in calm reaches the present one about every two minutes, by arithmetic. It would write four times as much, all day. Not built |
| one after each crowded spell | It misses an enrolment, and reports that come slowly. Not built |
| **one when the log is 2 MiB longer than its present pace explains** | Chosen. A steady log gets no more than before. A small shard's storm is under that, and is still replayed. We did not time a second storm that meets these snapshots |

### What did not help

Faster JSON on the nodes, in µs a home, as the least of 21 tries:

| | the standard library | Go's coming one, with the old rules | segmentio's |
|---|---|---|---|
| a request, parsed to check it and again to use it | 1.1 + 1.2 | 1.7 + 0.6 | 0.8 + 0.2 |
| an order, which is read seven times | 0.43 | 0.17 | 0.11 |
| writing a credential | 1.6 | 3.7 | 2.0 |

**Wrong guess:** that JSON was most of an enrolment. The best column saves under 4 µs of about 100. A trial with the second seemed to halve the nodes' time, but code that it had not touched was twice as fast in that run too.

### What is left

- **Enrolling** has a flat profile. Of the nodes' 89 s for 1.2 million homes, the API took 25, the fleet group 13, and the shards 14. Pairing then took about 240.
- **Settling** takes 4 to 7 µs a home, and the target for an exclusion allows 1.6. Reading the archive, sorting into bundles, placing and writing rows each take between a sixth and a third.
  Only settling one shard would reach it. For that an exclusion must amend the last revision, and so leave out reports that have come since, which changes what the command means.
- **A restart** cannot take under 1.1 s. Restoring the snapshots took 2.4 µs a home.
