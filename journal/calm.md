# What calm costs is waking up

**Today** a calm shard commits every 200 ms, logs each renewal whole, and reads its sockets outside Go's poller. The targets of 0.4 cores and 15 GB of writes a day were withdrawn,
and [what only they paid for is gone](#what-was-taken-out-again). From "Waking together" on, this page describes df663d5.
[Calls by node](calls-by-node.md) and [a node's memory](node-memory.md) have the later work.

**Problem.** At 240,000 devices calm is 12,000 renewals a second, and the five nodes together should use under one
core. The first version used 1.45. A renewal's real work is about 15 µs, so five sixths of that was something else.
The hint was that a fleet of 4,000 already cost 0.42.

The cost is per *wake-up* and per *entry*, not per device. Go's network poller wakes a thread for every datagram, even
with no goroutine waiting for it, and one log entry costs the five replicas about 2 ms of CPU however little it holds.

| version | cores, whole cluster | disk writes, MB/s |
|---|---|---|
| first: Go's poller, gateways forward every 100 ms, each capacity read commits at once | 1.45 | 5.4 |
| sockets outside the poller, read every 5 ms | 1.15 | 5.2 |
| read every 25 ms; gateways and capacity reads all wait for one 200 ms beat | 0.65 | 3.0 |

These are single runs on a shared machine, in the first ten seconds after arming, with an observer that reads the
capacity five times a second. On another processor the last row was 0.79 to 0.92 in 36 runs.

**The beat** is in cluster time, so all gateways send in the same few milliseconds and a shard makes one entry for them.
A gateway leaves it at the first report that it sees, or at a crowd of requests, and for the next 2 s forwards at once, unless it has [only a few renewals](storm.md#a-third-look).

**What it costs elsewhere.** In calm a change of offer reaches the ledger up to 225 ms late, and a capacity read takes
up to 200 ms. The first packets of a storm wait up to 25 ms, which does not reach p99.

**What we dropped.** Requests once had a *routine* flag, so that only those would wait. But acknowledgements and changed
offers come hundreds of times a second in calm, and each would have had an entry to itself. The gateway can see a storm
without being told.

## Waking together

At 0.9 cores, `perf` still put about half of calm in the kernel's switching of threads: 13,000 switches a second for 2,000 messages.
Each node's beats, pings and news ran on tickers of their own phase, and each of 44 followers got heartbeats at random moments.

| 120,000 devices, nodes of two cores, a shared machine | cores |
|---|---|
| before | 0.60, 0.61, 0.55 |
| tickers in step on the wall clock | 0.55, 0.51, 0.57 |
| and no heartbeat to a follower that took an append in the last 500 ms | 0.47, 0.43, 0.48 |

At full size, on the benchmarks' machine, the first two seconds of twelve storms went from 0.87 to 1.12 cores (7d0ffd4) to 0.66 to 0.76
(a188707). Of nine more runs with a kill or a home network, eight were 0.67 to 0.86, and one, on a disturbed machine, 1.08.

**What it costs.** A node's first beat is up to 100 ms later, and its pings up to 200. A leader that is cut off may think that it leads for
500 ms longer; it can commit nothing, and every read is a commit. The gain needs wall clocks that agree to a few ms; nothing else does.

## From 39 GB a day to 15

That is 174 kB a second. The disk takes whole pages, so 55 syncs a second cost 225 kB before they hold anything. No one cure was enough.

| change | what it does |
|---|---|
| Abridged entries, [since removed](#why-abridging-lost) | The leader logs only how each request differs from what its state predicts, sorted by position, in Exp-Golomb code. That is about 4 bytes, against 22 with S2 |
| Padding | A write ends on a page, so the next does not write that page again |
| A slow beat | 400 ms, unless there is a dip, a hand-over, or a check-in period under 20 s |
| Snapshots by work | One is due when a replay would apply six times its size, since bytes of log no longer say how long that takes |

240,000 devices on ext4, one core a node, one run each in turn, on a very busy machine. The simulator's own copy of the logs is taken off, as it now is in `cost.json`.

| in periods of 10 s, after the first | a node's writes, kB/s | cores, whole cluster |
|---|---|---|
| 5725bc2 | 489, 464, 469 | 0.91, 0.73, 0.72 |
| 7f382ae | 131, 128, 137 | 0.66, 0.71, 0.63 |

No snapshot falls in so short a run. The shards' come to 38 MB about every 18 minutes, which is 35 kB/s, and makes 14.4 GB a day in all. That is arithmetic, and it leaves little margin.
A later run on the home network gave 126 to 186 kB/s in 22 periods of 3.2 s, with a mean of 145, and another gave 143 over 14 s. With the snapshots that is 15.5 GB a day.
These are the bytes that a process writes. The file system's journal adds its own.

**What it costs elsewhere.**
- In dead calm a change of offer, or a reading of capacity, waits up to 400 ms. A reading still goes through a committed entry. One that meets a dead shard takes 800 ms, not 600.
- A device's first wait for an acknowledgement's reply is 400 ms, so in calm more of those are sent twice.
- The ledger takes a lease to end later by the time for which its request was held. At a lease of 60 s that took a hand-over's reserve from 97.4% to 95.6%, which failed its test.
  So short leases keep the quick beat. At 120 s the reserve was 98.6%.
- A device takes the middle of a round trip for the moment that it was told, so a longer hold puts its clock ahead, by up to 100 ms more. That is within the doubt that it states.
- A restart replays two or three times as many check-ins: some 6.5 million on average. On a busy machine a shard of 50,000 devices replayed 2 million in 1.7 s.
  By arithmetic, a node that is killed just before its snapshots replays 12 to 18 million, which is 10 to 15 s of one core, and 2 to 3 s for a full shard. With the census's 1.1 s,
  that is too slow for a restart of all five, so [leaders replay first](lease-arithmetic.md#replaying-after-a-restart).
- A log cannot be read without its snapshot, except for requests with reports, which stay whole. A leader with a corrupt account logs that one device's requests wrongly, until
  the [hashes](state-hashes.md) outvote it. An entry names the index that it was abridged against, and at any other it has no effect.
- A leader spends about 1 µs on abridging a request, so a storm's entries are left whole. A follower spends nothing more: `BenchmarkCalm` gave 1,014 and 906 ns whole, and 1,024 and 872 abridged.

**Not built.** *One log for all of a node's groups* would need five syncs a second at the quick beat. But a refill, a move and a salvage each rest on a group's own folder.
*Sending entries late to two followers* spares a third of the syncs, and leaves three fresh copies where there were five.

## Why abridging lost

An abridged request could be read only with the state that it was abridged against. So a leader that misapplied one entry went on to log differences from a state
that no follower had, and all four rebuilt requests that no device had sent. They were wrong alike, refused a report that the leader called saved, and outvoted it. Its refill then destroyed the only copy.

| a leader leaves out one entry's check-ins, just before a dip | runs of 30 that lost a saved report |
|---|---|
| abridged, at df663d5 | 9 |
| whole | 0 |

**Wrong guess.** We wrote above that the hashes would outvote such a leader, as if only it would be wrong. Comparing replicas assumes that they err apart, and abridging made them err together.

A checksum of each rebuilt request would have turned the wrong answer into a halt of four replicas, and cost much of the saving. We did not build it. S2 needs no state, and stays: a renewal takes about 22 bytes.
The target of 15 GB a day was withdrawn. Snapshots by work went too, since a log's bytes again say how long its replay takes.
`TestALeaderThatMisappliesAnEntrySpoilsNoOtherReplica` keeps this out, and [the experiments](../experiments/README.md#designs-kept-as-commits) say where the code is.

## What CPU is left

Of 0.57 cores in one profile, 0.24 were the gateway's, 0.13 applying and abridging, 0.08 the scheduler's, 0.06 TLS and 0.04 Raft's. The gateway's part is mostly the kernel's, for each packet.
The rest is tried most easily with a fleet so small that only the fixed cost is left: 4,800 devices in nine shards. The counts are steady, and the cores are not.

| | writes a second | switches of thread a second | cores |
|---|---|---|---|
| the beat of 200 ms | 2,117 | 8,198 | 0.32 |
| 400 ms | 1,907 | 10,807 | 0.50 |
| **and no empty append to announce a commit** | 1,613 | 8,182 | 0.38 |
| that, and the mesh yields before it writes | 1,473 | 8,220 | 0.37 |
| that, and one thread of Go | 919 | 5,568 | 0.28 |
| that, and a timer slack of 300 µs | 985 | 3,432 | 0.23 |
| four threads and that slack; the mesh waits 0.5 ms before it writes | 1,425 | 7,716 | 0.34 |

**Wrong guess.** We thought that half the entries would be half the messages. But Raft tells followers of a commit after 200 ms without an entry, each at a random moment, so the slow beat first made things worse.

One thread and the slack were worth 4 to 8% at full size. At first we kept neither: one thread stalls on each sync in a storm, and a Go program that uses C cannot set the slack of the runtime's own threads.

## One thread and relaxed timers

A later profile put 16% of calm in Go's scheduler, and 12% in its monitor thread, which polls every 20 µs. Separate runs are too noisy to rank cures, so we switched
settings in one running cluster, four times in turn: 240,000 devices on the home network, one core a node, ext4, a busy machine.

| threads | timer slack | cores, in periods of 3.2 s | mean | switches of thread a second |
|---|---|---|---|---|
| 4 | 50 µs, the kernel's default | 0.50, 0.64, 0.51, 0.55 | 0.55 | 9,800 |
| 4 | 1 ms | 0.46, 0.59, 0.45, 0.44 | 0.48 | 6,100 |
| 1 | 50 µs | 0.52, 0.54, 0.50, 0.51 | 0.52 | 8,100 |
| 1 | 1 ms | 0.45, 0.41, 0.49, 0.45 | 0.45 | 3,600 |
| 2, and the mesh yields before it writes | 1 ms | 0.45, 0.46, 0.47, 0.46 | 0.46 | 5,300 |
| **1, and the mesh yields** | **1 ms** | 0.40, 0.43, 0.45, 0.40 | **0.42** | 3,600 |

The yield's gain is within the noise here. We kept it for a steadier count: writes fell from 1,449 a second to 1,085.

Package `threads` meets both objections. A node takes all its threads back in a dip, in a storm, or when it uses over a fifth of a core.
And `prearm node` sets the slack and then executes itself again, so that every thread inherits it. A run of the result gave 0.43 cores. Two more, on cores that
other clusters shared, gave 0.56 and 0.56, against 0.70 and 0.65 without.

**What it costs.** Every timer may be 1 ms late. Heavy work that no dip announces has one thread for its first 200 to 400 ms, or for 2 s on a node that gets only a quarter of a core.
The number of threads no longer follows a container's CPU limit if that changes. A reading of capacity takes the same path and beat as before. After a leader was killed in calm, with 12,000 devices,
the reserve was reported again in 0.6 s; that is one run, with none beside it. [Storms](cost-behind-the-gateway.md#a-second-pass) are no slower, as far as we could measure.

**What remains.** A third is the gateway's, over half of that the kernel's for each packet. Applying and abridging are 19%, waking threads 18%, the mesh 12% and Raft with its syncs 11%.
We suspected `ledger.Sweep`, but it was 0.2%. No lease lapsed in that run, and a shard in which leases keep lapsing sweeps up to four times a second.

## What was taken out again

Each of these saved a little of a machine that is idle anyway, since nodes are sized for the storm. Each was also a rule that every later change had to respect.

| taken out | what it saved | what it cost |
|---|---|---|
| [Abridged entries](#why-abridging-lost), and snapshots by work | about 18 bytes a renewal | saved reports |
| One thread, and timer slack | 0.1 cores | the server executed itself again at each start, every timer could be 1 ms late, and unannounced work had one thread |
| The beat of 400 ms, and no notice of a commit | half of calm's entries | a third beat, a rule for short leases, and 200 ms on each reading of capacity |
| Padding | up to a page for each sync | it rested on raft-wal's private layout |
| Tickers in step, and skipped heartbeats | 0.13 cores at 120,000 devices | the library was told of answers that never came, and a cut-off leader stepped down 500 ms later |

The common beat, the sockets and the mesh's yield stay, since storms use them too.

## A million homes

`busy` has a target of 0.3 cores for a calm node. On [separate machines](busy-on-machines.md) it takes **0.42**, with an observer that reads the reserve five times a second. The profile is flat.
Applying is 16%, the gateway 23%, the scheduler 11%, the mesh's reads and writes 9%, syncs 6%, comparing states 4% and the collector 4%.

**A wrong reading.** We had counted 20,000 TCP segments a second from a calm node. That counter includes the machine's tunnel, which carries the homes' datagrams over TCP. A node's own packets to and from its peers are about 3,000 a second.
It writes 1.26 MB to them: 0.80 of log, 0.24 of check-ins, and 0.17 of shards' summaries. The summaries were 0.31 until they lost their fields' names.

Separate runs differ by more than any cure gains. So one cluster switched designs every 8 s (`experiments/variants/calm.patch`). These are the median node's cores in each turn.

| | cores | calls of appends a second | writes a second |
|---|---|---|---|
| as shipped | 0.42, 0.41, 0.41 | 135 | 510 |
| calls and syncs gather for 3 ms | 0.43, 0.41, 0.47 | 92 | 487 |
| and a commit is announced with the next entry | 0.39, 0.35, 0.41 | 49 | 377 |
| those two, and one thread | 0.33, 0.41, 0.37 | 52 | 352 |
| those two, and a beat of 400 ms | 0.37, 0.33, 0.30, 0.37 | 28 | 334 |

**None is kept.** We had expected a third of the calls to spare a fifth of the CPU. It spared 8%, which is near the noise, and it delays every commit. The slow beat doubles the wait for a reading, and still misses.
Most of what is left goes by renewals, of which a node serves 7,000 a second and applies 36,000.

**What does not go by renewals.** A later profile looked for a cheap cure there: `busy`'s regions with 60,000 homes, on seven nodes that shared three cores. A node took 0.09 cores.
System calls were 18% of that, the scheduler 14%, applying 7%, encoding and decoding CBOR 6%, the log 4%, the observer's requests 4%, and working out each shard's assignment 2%.
So summaries and assignments that cost nothing would spare under 0.01 of the 0.12 cores that are wanted. Nothing was changed.

## Groups against homes

That last profile had its nodes on three cores, where they batch by themselves. With cores to spread over, the part that does not go by homes is twice as large. These are `busy`'s 100 regions on seven nodes, with the observer.

| homes | a node's cores | |
|---|---|---|
| 30,000 | 0.14 to 0.19 | four runs, on a very busy machine |
| 1,000,000 | 0.39 | two runs of 38 and 80 s, on a machine of their own |

So about two fifths go by groups and by time. At 30,000 homes, `perf` put 21% in the kernel's switching of threads, 3,000 times a second. By goroutine, Go's monitor thread had 15%, its scheduler 11%, the mesh's reads and writes 10%, the log and its syncs 9%,
Raft 7%, applying 6% and proposing 6%. News, the observer's readings and assignments had 2 to 3% each. Vouchers cost nothing in calm, since no entry has reports.

**A way to rank cures on a busy machine.** Give the odd nodes of one cluster another build. Equal nodes are within 3% of each other, while runs differ by a third. It cannot judge a change to messages, whose cost falls at both ends.

| | gain | |
|---|---|---|
| No empty appends to a follower that gets an entry at each beat. The next entry tells it of the commit, and serves as the roll call | By arithmetic, 5 appends a second for each follower, where there were 12 | kept |
| No result is built for a follower's entry. An entry's roll and assignment, and a reading of the reserve, do not go through all regions where a few will do | 3% of the fixed part, by the profile | kept |
| [Less for the collector to read](node-memory.md#the-peak-with-a-site-lost) | It is spent on collecting more often | kept |
| those three together, at a million homes | 0.386 to 0.359 cores in one pair of runs, and 0.391 to 0.389 in another, on a disturbed machine. **So the target of 0.3 is still missed, and a gain is not shown** | |
| Raw system calls for the mesh's sockets | None: 0.159 against 0.158 | dropped |
| A timer slack of 1 ms | 0.144 to 0.131, and 30% fewer switches | not kept: it needs the server to execute itself again, as [before](#what-was-taken-out-again) |

**Wrong guess.** We thought that the mesh's system calls were what woke the monitor thread. Timers and syncs do so as well, and it then polls for as long as any goroutine runs.

**What the first costs.** A shard's followers apply an entry up to 0.4 s after its commit, and not 0.1. No home waits for that. The fleet group's followers, and those of any record or barrier, are told at the next tick.
A transfer of leadership had relied on the queued notice, which a test caught: it now sends its own.

**Another wrong guess.** At 200,000 homes the prober's trains were 9% of the profile, and a new node sends one each second. So we hoped that calm would be cheaper after its first half minute. At a million it is level over 80 s.
