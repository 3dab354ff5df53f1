# What calm costs is waking up

**Problem.** At 240,000 devices calm is 12,000 renewals a second, and the five nodes together should use under one
core. The first version used 1.45. A renewal's real work is about 15 µs, so five sixths of that was something else.
The hint was that a fleet of 4,000 already cost 0.42.

The cost is per *wake-up* and per *entry*, not per device. Go's network poller wakes a thread for every datagram, even
with no goroutine waiting for it, and one log entry costs the five replicas about 2 ms of CPU however little it holds.

| version | cores, whole cluster | disk writes, MB/s |
|---|---|---|
| first: Go's poller, doors forward every 100 ms, each capacity read commits at once | 1.45 | 5.4 |
| sockets outside the poller, read every 5 ms | 1.15 | 5.2 |
| read every 25 ms; doors and capacity reads all wait for one 200 ms beat | 0.65 | 3.0 |

These are single runs on a shared machine, in the first ten seconds after arming, with an observer that reads the
capacity five times a second. On another processor the last row was 0.79 to 0.92 in 36 runs.

**The beat** is in cluster time, so all doors send in the same few milliseconds and a shard makes one entry for them.
A door leaves it at the first report that it sees, or at a crowd of requests, and for the next 2 s forwards at once, unless it has [only a few renewals](storm.md#a-third-look).

**What it costs elsewhere.** In calm a change of offer reaches the ledger up to 225 ms late, and a capacity read takes
up to 200 ms. The first packets of a storm wait up to 25 ms, which does not reach p99.

**What we dropped.** Requests once had a *routine* flag, so that only those would wait. But acknowledgements and changed
offers come hundreds of times a second in calm, and each would have had an entry to itself. The door can see a storm
without being told.

## Waking together

At 0.9 cores, `perf` still put about half of calm in the kernel's switching of threads: 13,000 switches a second for 2,000 messages.
Each node's beats, pings and news ran on tickers of their own phase, and each of 44 followers got heartbeats at random moments.

| 120,000 devices, nodes of two cores, a shared machine | cores |
|---|---|
| before | 0.60, 0.61, 0.55 |
| tickers [in step](../internal/clock/clock.go) on the wall clock | 0.55, 0.51, 0.57 |
| and no heartbeat to a follower that took an append in the last 500 ms | 0.47, 0.43, 0.48 |

At full size, on the benchmarks' machine, the first two seconds of twelve storms went from 0.87 to 1.12 cores (7d0ffd4) to 0.66 to 0.76
(a188707). Of nine more runs with a kill or a home network, eight were 0.67 to 0.86, and one, on a disturbed machine, 1.08.

**What it costs.** A node's first beat is up to 100 ms later, and its pings up to 200. A leader that is cut off may think that it leads for
500 ms longer; it can commit nothing, and every read is a commit. The gain needs wall clocks that agree to a few ms; nothing else does.
