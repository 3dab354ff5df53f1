# What a check-in costs behind the gateway

**Today** applying a storm's two requests costs the five replicas about 7 µs a device, where it cost 15. What is left behind the gateway is spread thin:
applying, writing five logs, TLS, and waking threads. [Calm](calm.md) has a page of its own.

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
| A lookup in a Go map took 250 ns: two cache misses in turn, which a batch cannot overlap | A [flat table](../internal/core/shard/positions.go), whose slots are fetched 32 at a time |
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
