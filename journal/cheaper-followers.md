# Can followers apply for less?

**Today** every replica still applies every request, which costs about 7% less than it did. A design in which followers only copy the leader's results was measured, and not taken.

**Problem.** A report costs the nodes 55 to 75 µs, against a target of 40. [The profile is flat](a-flat-profile.md), and its two large parts are packets and applying.

## What there is to gain

One profiled run of `storm-field` at 9d69552d. These are µs for a report in the 8 s after the release, less the next 8 s.

| sending replies | receiving | the rest of the gateway | five applies | tags and vouchers | the mesh, and compression | Raft and logs, with merging stubs | the rest | all |
|---|---|---|---|---|---|---|---|---|
| 10.8 | 2.6 | 8.6 | 16.5 | 3.8 | 4.7 | 3.9 | 3.1 | 54 |

So even if the four followers cost nothing, about 41 would be left.

## Followers that copy

In the variant `decided` the leader notes which words of a device's state each request changed, and by how much. A follower adds those differences, and takes the stubs and the packed reports as they come. It decodes no request and plans nothing.
It is built only as far as `experiments/applying`, which replays a node's real log. That was of 30,000 homes in a starved storm, in four copies. The follower ended with the same accounts as a replica that applied everything.

| for a report and its other requests, in three rounds | today | `decided` |
|---|---|---|
| a follower, µs | 1.57, 1.45, 1.38 | 0.39, 0.36, 0.34 |
| the leader, without its answers | the same | 1.95, 1.78, 1.71 |
| bytes in the log | 57 | 59 in their place, or 116 with them |

That is 56% off five applies, or about 9 µs of the 54. **We had guessed that the differences would be far larger than the requests.** They compress as well.

It lost on what followers are for:

- A follower would store whatever reports the leader named. Vouchers cover the requests, so to keep promise 9 it must have those too, and decode and pack them, which is a third of applying.
- Comparing states would no longer find a wrong leader, since the others would copy its mistake.
- The leader must apply an entry before it is committed, and undo that if it is deposed. Or else each entry is followed by a second, and the log's bytes double, which costs several of the 9 µs.

| not built | would spare, by arithmetic | why not |
|---|---|---|
| Only three replicas apply, and two keep just the log | 7 µs | Losing two of the three leaves one state that nobody can check. The other two need the archive and snapshots sent to them, or their logs grow for ever |
| No packet for the acknowledgement's answer | 5 µs | The wait ends with that answer |
| Replies go through the kernel in trains, as the hosts' requests do | most of 10.8 | A train has one address. It would gain only against the simulator |
| Sockets that bypass the kernel | some of 13.4 | They need privileges and a driver. In sending, no function of the kernel takes over a thirtieth |

## Quicker applying

Each of these leaves the same snapshots and deposits, by `applying`'s hash.
On a busy machine, builds on cores of their own differed by up to 50% from run to run. **So the builds ran together on one core,** where all meet the same noise. These are their seconds of CPU for the whole log, with its enrolment, on each of four cores.

| | | against the first |
|---|---|---|
| as it was | 7.91, 8.02, 8.72, 9.17 | |
| **The ledger adds up no curves for a home with no share, and a home's kind is read from its account** and not the roster, which was a cache miss | 7.34, 7.56, 8.11, 8.82 | 6% less |
| **and a number of one byte is read with no loop** | 7.20, 7.42, 7.96, 8.79 | 7% less |
| The second row, with prefetch instructions for 64 homes at once, in place of reads | 7.09, 7.34, 7.72, 8.60 | 9% less |
| The second row, with each home's state prefetched three requests ahead (`state-fetch`) | 7.79, 7.85, 8.76, 9.14 | 1% less |

**A wrong guess.** A fifth of applying waits for memory, and we expected the last row to hide all of that behind other work. The prefetch instructions themselves then took 22%. Most likely they wait for the page tables, and such waits overlap only in a burst.
The row before it would spare half a µs, and put assembly under a pure core.

Merging a shard's stubs into their file after an event took 2 µs a report. It now copies them without decoding. `BenchmarkStubs`, for an event and a merge with a full history, went from 43, 42 and 45 ms to 33, 35 and 37.

**Together that is about 1.5 µs a report,** which is less than whole runs differ. The target is missed.
