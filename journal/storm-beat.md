# The beat of a storm, and when it ends

**Today** the beat is 40 ms, and up to 160 ms for a node with many seats on a core. It goes back to calm's once only stragglers are left.

**Problem.** Every row on one machine missed. A report cost 55 to 121 µs against a target of 40, and `storm-field` took 3.6 s against 3.1.

## The beat

A node with over 32,000 homes a core forwarded every 80 ms. That rule was fitted when each shard had its own log and calls. With [one log](one-log.md), ten shards cost little for each beat, and a hundred still cost much.

These are single runs near 9aadaaab, on a quiet machine, with one core a node and the profiler on. *µs* is all CPU beyond calm's, for a report.

| beat, ms | `storm-field`: p50, p99 | µs in its first 5 s | a quarter of `busy`, two storms: p99 | µs |
|---|---|---|---|---|
| 40 | **1.42, 3.40** | 63 | | |
| 80, as it was | 1.79, 3.80 | 57 | 3.31, 3.12 | 62 |
| 80, strict | 1.76, 3.66 | 51 | 3.30, 3.08 | 61 |
| 120, strict | | | **3.10, 3.02** | 53 |
| 160 | 1.77, 3.79 | 50 | 3.19, 3.08 | 48 |
| 160, and late batches wait | | | 3.19, 3.16 | 56 |
| 200, strict | | | 3.50, 3.09 | 47 |

So the two want opposite changes, though they have about as many homes a core. The beat now goes by seats. A node with over 100,000 homes keeps 80 ms, because on separate machines packets are the limit, and we did not measure there.

**A wrong guess: strict beats.** A batch that misses its round is answered after the next beat, so the batch behind it leaves late too, and misses in its turn.
*Strict* had that one wait for the beat, and had leaders gather for 8 ms, not 3. It gained no more than runs differ, and was not kept.

## The end of a storm

Each report kept its shard on the quick beat for 2 s more. On a poor network the last homes report 10 s late. So at 40 ms the nodes used 1.0 and 1.15 cores in the 4 s after everything was applied, in two runs, against 0.8 in calm.
A storm now lasts only while a fiftieth of a gateway's homes report or acknowledge in a second, and for the same span after that. In four later runs those seconds took 0.75 to 1.0 cores. That spares about 3 µs a report.
A straggler waits for calm's beat, which costs it up to 0.3 s. One home of a large fleet can no longer keep a node in a storm.

## The first resend

A node allowed 28 µs of work for a home and 8 ms for a seat, beside their packets. A storm really took about 18 and 5. These are single runs, with the beat and the end above, and with [quicker hosts](simulator.md).

| work for a home, µs | first resend, s | `storm-field`: p99, packets sent | a quarter of `busy`: p99, packets sent |
|---|---|---|---|
| 28 | 1.4 | 3.43, 2.5 | 3.10 and 3.09, 2.6 |
| **18** | 0.95 | 3.33, 3.0 | 3.03 and 3.12, 3.2 |
| 18, **and a beat of 160 ms**, not 120 | 0.95 | | 2.82 and 2.89, 2.9 |
| 18, and later waits halved | 0.95 | 3.08, 2.9 | |
| 10 | 0.6 | 3.11, 3.6 | 2.85 and 2.87, 3.7 |

**The last two rows reach `storm-field`'s target, and we chose neither.** Its slowest homes are those in a 2 s burst of losses, so whatever resends sooner wins there. Halving also gained 0.30 and 0.19 s in two earlier pairs.
But both double the copies in a storm that outlasts its estimate, and halving had just made [a lost site collapse](lost-site.md). It is the variant `half-waits`.

## The budget

µs for a report, over all nodes, from the profiles of the 5 s after a release. They include calm's work, which is 13 to 17 µs in the first and about 30 in the second. Followers' applying is from the nodes' CPU, second by second.

| | the roofline | `storm-field` | a quarter of `busy` |
|---|---|---|---|
| homes' packets through the kernel | 13.3 | 14 to 17 | 15 to 17 |
| the rest of the gateway | 4.2 | 10 to 13 | 12 to 15 |
| five applies, with the late ones | 3.5 | about 18 | about 23 |
| tags and vouchers, before the commit | | 3 | 3 |
| the mesh, and compression | 1 | 5 to 6 | 6 to 8 |
| logs and the archive | 0.5 | 3 | 3 to 4 |
| Raft, scheduling and the rest | 0.5 | 4 to 5 | 10 to 12 |

## What lost

We replayed one node's real log through a shard: 1.65 µs for each report in it, with the other requests of its entries. Decoding is a quarter of that, filing the report a quarter, the ledger and planner a quarter, and waiting for memory a seventh. No one function is large.

| | |
|---|---|
| Decoding a number eight bytes at a time (`wide-varint`) | 1.69 µs against 1.66, twice. Most numbers are of one byte, and the lengths of the rest are predicted |
| Compiling with a profile | 1.61 µs. Too little for a binary file in the source, and a second build of every package |
| Fetching a batch's keys ahead, with no `unsafe` (`key-fetch`) | A twentieth of the gateway's own work in `BenchmarkCrowd`, so half a µs. It needs a new public method |
| **A wrong guess:** that a reply costs 5 µs because it wakes the simulator | The hosts already avoid that |

So 40 µs needs fewer than five replicas to apply each report. We did not build that: a replica that has not applied can neither take over at once nor outvote a wrong leader.

## A killed node

In `storm-kill` the shards had new leaders 4 to 9 ms after the connections broke. The dead gateway's homes wait for their first resend, which is 0.3 s at the least. The hosts use all 12 of their cores for half a second, while the nodes use 14 of 16 or 20.

One run took 0.88 s. Another took 1.64 s, because a fiftieth of the homes resent only after 1.2 s, when the nodes were naming 0.4.
We think that those homes last checked in while their node went by one slow train, but did not trace it. A node now needs three.

## Calm's measure of a machine

| fault | change | gain |
|---|---|---|
| The first trains went on, once a second, until all of the last eight agreed. On a busy machine that took all 24 | They end when the best three agree | A train a second costs about a tenth of a core, which was counted as the reports' |
| One train has no range, so it was believed exactly | Homes are moved only on eight | `storm-field` moved homes 2 or 3 times in each of six runs before, and never in four after. A quarter of `busy`: 2 to 4 times, and then 0 to 3 |
| A node that had measured nothing was taken to carry 600,000 packets a second | It keeps its last rate, or has the median | On separate machines a restarted node had been given twice the homes. Not measured again |
| A new leader moved homes before it had any costs | It waits for three rounds | Not measured |

Growing new goroutines' stacks was about 3% of a small run of `busy`, and about half of that was for syncs and appends. Those now keep their goroutines. It was not timed by itself.

## Faults while followers lag

No cluster in virtual time was large enough to be crowded, so no fault schedule met [late applying](storm-costs.md#followers-apply-later). A crowd now goes by the node's *spare* cores, which is also right for a starved node.
`TestCrowdedSchedules` gives each a twentieth of a core. In 17 of its first 20 seeds the followers were seen to lag, and all 20 passed.

## The sum

Three runs each, with no profiler, in two sittings. The later commit also has quicker hosts, and other changes.

| | target | 3e374d90 | 4d05244e |
|---|---|---|---|
| `storm-kill` | 0.8 | 1.33, 1.17, 1.20 | 0.96, 0.87, 0.87 |
| `storm-field` | 3.1 | 3.61, 3.58, 3.59 | 3.47, 3.17, 3.17 |
| a quarter of `busy`, its worst storm | 3 | 3.05, 6.94, 3.27 | 3.24, 3.24, 5.64 |
| µs a report: `storm-field` | 40 | 63, 77, 69 | 72, 62, 56 |
| µs a report: a quarter of `busy` | 40 | 55, 121, 82 | 65, 67, 80 |

Every target is still missed, and `busy` and the CPU gained no more than runs differ. **Single runs misled us:** we chose the beat of 160 ms and the sooner resend on one that gave 2.85 s and 48 µs.
The sooner resend costs about half a packet more for each home, which may have used up what the longer beat spared. Other tenants of the host spoilt the 6.94 and the 5.64.

### The whole table at 4d05244e

| | target | 7561ec7a | 4d05244e |
|---|---|---|---|
| `storm-kill`: 240,000 homes, five nodes of 4 cores, one killed at the peak | 0.8 | 4.05, 3.32, 2.98 | **0.96, 0.87, 0.87** |
| `storm-field`: the same homes on a poor network, five nodes of 1 core | 3.1 | 10.9, 8.8, 10.0 | **3.47, 3.17, 3.17** |
| a quarter of `busy`: 250,000 homes in 100 regions, seven nodes of 1 core; the worst of seven storms | 3 | 12.0, 12.4, 10.8 | **3.24, 3.24, 5.64** |
| its median storm | | 10.5, 9.5, 9.5 | 3.08, 2.96, 3.77 |
| its last storm, over its first | 1.25 | 1.16, 1.17, 0.83 | 1.01, 1.08, **1.51** |
| its seven nodes' cores in calm, together | | 3.4, 3.1, 3.2 | 1.8, 1.4, 1.7 |
| all nodes' CPU for a home in the first 5 s of `storm-kill`, µs | | 189, 175, 165 | 64, 62, 59 |
| all CPU beyond calm's for a report, with what is put off, µs: `storm-field` | 40 | not measured | **72, 62, 56** |
| the same, in a quarter of `busy` | 40 | not measured | **65, 67, 80** |

- Other tenants of the host took 149, 2 and 4 core-seconds from the runs of 7561ec7a, and 77, 11 and 499 from those of 4d05244e. That is the likely cause of the 5.64 and the 1.51.
- `storm-kill` is limited by the simulator, whose homes share 12 cores. Its ideal took 0.93 s, in one run of an earlier commit. Part of the gain in that row is the newer simulator's.
- `storm-field`'s target is 1.1 times an ideal of 2.8 s.
- The simulator took readings up to 0.3 s late. A packet or a write waited in it for up to 0.5 s, and up to 1.5 s in `busy`. That counts as waiting.
