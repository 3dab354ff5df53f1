# What a check-in costs behind the gateway

**Today** applying a storm's two requests costs the five replicas about 7 µs a device, where it cost 15. What is left behind the gateway is spread thin:
applying, writing five logs, TLS, and waking threads. [Calm](calm.md) has a page of its own.
[A second pass](#a-second-pass) took about a tenth off a storm's CPU. **That misses the target** of 37 µs a device: from 48 on a quiet machine, it would leave about 43.

**Problem.** Five nodes of one core must re-arm 240,000 devices, which leaves some 45 µs for each. `perf` put 47 of 89 behind the gateway.

These are `storm-home` at full size on one core a node, with the nodes' folders in memory. They are single runs on a busy machine. The gateway's code is the
same in both, and its row shows how much of each gain is the machine's mood: about a third.

| µs a device | before | after | |
|---|---|---|---|
| the gateway | 41.5 | 29.4 | unchanged |
| applying entries | 14.9 | 7.4 | of which finding devices: 2.7, and then under 0.5 |
| Pebble's log | 6.4 | 0.3 | see below |
| Raft's logs | 6.4 | 3.8 | unchanged; about half is the simulator's copy of them |
| TLS and TCP | 6.4 | 5.9 | unchanged |
| in all | 89 | 58 | |

## What we found

| found | change |
|---|---|
| A lookup in a Go map took 250 ns: two cache misses in turn, which a batch cannot overlap | A [flat table](../internal/core/roster/positions.go), whose slots are fetched 32 at a time |
| Reading a number resliced the message. That stores a pointer, and the collector runs all through a storm | The reader keeps an offset |
| Each entry was unpacked into fresh memory, and its block grew by doubling | Buffers are kept |
| Pebble reserves 18 MB for each new log, and opens several in a storm | It reserves nothing. A disk would not have zeroed them, so **this gain is mostly the test's** |

`BenchmarkStorm`, in turn: 1,499 and 1,565 ns before the first two, and 1,289 and 1,202 after.

## What lost

| idea | what we measured | |
|---|---|---|
| The leader decides, and followers only record it | The planner and the ledger were 2.1 of the 14.9 µs; waiting for memory was 5.7, and decoding 3.0 | Not built. A follower would still touch each account and decode each decision, and its hash would no longer check the leader |
| Followers apply late while appends are large (`defer` in [experiments](../experiments/README.md)) | p99 2.81 and 4.11 s, against 3.85 and 4.31. But the machine's speed varied: for each µs of CPU the gain was 4% and 2% | Too little for a new leader that starts up to 64 entries behind. It deserves a quiet machine |
| Huge pages | A dependent miss took 329 and 389 ns, against 447 and 406. Faulting 128 MB in took 6 ms once and 397 ms once. A run with the heap advised, and one thread, gained nothing | As [before](storm.md#a-second-look-which-found-little) |

**Wrong guess.** We expected the planner, run five times over, to be the cost. It was memory.

## A second pass

A profile of `storm-home` on one core a node, with ext4, has no large item left that is ours:

| the kernel, for devices' packets | the rest of the gateway | applying | Raft, its syncs and the archive | waking threads | the mesh |
|---|---|---|---|---|---|
| 30% | 19% | 14% | 15% | 8% | 8% |

| change | before | after |
|---|---|---|
| The gateway finds devices in the flat table too. `BenchmarkCrowd`, ns | 3,490, 2,931, 2,614 | 2,619, 2,680, 2,094 |
| The archive keeps each shelf's mark in memory. `BenchmarkPut`, µs | 21.5, 20.7, 20.1 | 15.9, 18.4, 16.5 |
| [Relaxed timers](calm.md#one-thread-and-relaxed-timers), on some nodes in one storm and on the others in the next. Cores a node, over 7 s | 0.46, 0.52 | 0.45, 0.46 |
| Those timers, one thread in calm and the mesh's yield. 60,000 devices, a quarter of a core a node: µs a device | 128, 120, 111 | 109, 107, 108 |
| The same runs: p99, s | 2.04, 1.77, 1.76 | 1.82, 1.75, 1.96 |

Those six ran in turn at 837c362, on a busy machine. Three more, with all but the timers, took 176, 96 and 113 µs, and 3.39, 1.56 and 1.87 s, which shows the noise.

We have no clean pair at full size. One run, with all but the archive's change, took 56 µs and 2.79 s on a busy machine. Four ran on cores that other clusters shared.
They took 90 and 97 µs before and 74 and 81 after, but that compares nothing: **when they ended, 23,354 and 1 devices were unfinished before, and 172,960 and 107,248 after.**
We did not record the other clusters' load. We made the six starved runs to see whether relaxed timers lose a shared core, and they did not show it.

| idea that lost | what we measured |
|---|---|
| Fetching a batch's keys ahead of use, which needs `unsafe` | `BenchmarkCrowd` gave 2,677, 2,165 and 2,528 ns, against the "after" above. The wait only moves |
| Huge pages by `MADV_COLLAPSE`, which no fault has to wait for | Two such nodes used 1.05 times the storm CPU of the three others, and 0.96 times before. Collapsing cost each 1.5 to 2 s |

**What remains.** The last three columns are mostly paid for each entry, so only fewer entries can spare them, and that lengthens the wait of a node with time to spare.

## Why an uneven fleet took twice as long

At 8a79618, 1.2 million devices took 3.8 s on ten nodes. On nine, under droop, with most homes in one region and a few very chatty devices, they took 6.7 to 7.3 s.
We changed one thing at a time, at 5725bc2, once each. We did not have that scenario, and took *very chatty* for 1% of devices sending everything 100 times, where the even fleet's send it 20 times.

| | 120,000 devices, five cores: p99, s | µs a device | 20,000 devices, a link of limited rate: p99, s |
|---|---|---|---|
| even | 1.90 | 97 | 3.12 |
| 60% in one region | 2.00 | 102 | 3.03 |
| droop | 1.96 | 95 | |
| chatty | 1.99 | 104 | |
| nine nodes' load | | | 3.36 |
| nine nodes' load, and chatty | | | **4.35** |

The link carried as many packets for each device as [those machines](packet-rate.md) could: 250,000 a second, in and out together.

**It is not the regions.** A region is cut into shards of at most 50,000, so the busiest of nine nodes holds 1.03 times the mean, even or not. Nor is it CPU.
**It is most likely packets.** Such devices double what arrives: a node's machine carries 6.0 packets for each device, not 4.4, and a ninth more devices.
That is 3.2 s of its link, against 2.1. It was also longer than the resend timer, 2.7 s, which `--packet-rate` worked out from 4.4.
That gives 1.4 of the 1.85 times. Those machines dropped what their link could not carry, and ours queued it, which may be the rest. We have not shown that.

**Another wrong guess** hid this at first. With the product's own pacing as the link, chatty devices cost nothing (3.29 s against 3.23), since it forgave
arrivals beyond a small debt. A real link does not. No node can refuse a packet before it has crossed the link, so the cure is a filter upstream.

**Found on the way:** [leaders were badly spread](bugs.md#five-of-25-nodes-led-every-shard) over some numbers of nodes, though not over nine or ten.
