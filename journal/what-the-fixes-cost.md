# What the fixes of format 3 cost a storm

About 0.02 to 0.04 s of a wait of 0.9 s, which is less than one run differs from the next.

Several fixes are on a check-in's path: a response's own release, the ceiling by ratings, endurance in a plan's curve, which grew from 16 bytes to 24, and an unsynced write after each sync of the log.
We timed `experiments/row PREARM storm-kill 4` in turn, on 32 AMD EPYC cores that ran nothing else. That is 240,000 homes, with a leader killed at the peak. Every run kept every promise.

| | 01cbffce | 5097f53a |
|---|---|---|
| p99 of the wait, s | 0.96, 0.92, 0.89 | 1.00, 0.94, 0.92 |
| its median, s | 0.78, 0.72, 0.70 | 0.79, 0.72, 0.69 |
| p99 until saved, s | 0.87, 0.80, 0.78 | 0.87, 0.83, 0.82 |
| CPU for each home in the first 5 s, µs | 63, 61, 64 | 69, 61, 65 |
| a node's peak memory, MB | 839, 809, 895 | 792, 857, 971 |

The new commit was slower in all three pairs, so the cost is probably real. The fixes were not timed one by one.

## The fixes to pay, clocks and stale nodes

These cost nothing that we could measure, by the same method. They touch the planner, the ledger, readings, reports' notes and the gateway's replies.

| | d134ffbf | 3ded1a95 |
|---|---|---|
| p99 of the wait, s | 0.83, 0.88, 0.97 | 0.88, 0.83, 0.88 |
| CPU for each home in the first 5 s, µs | 59, 60, 69 | 59, 63, 63 |
| a node's peak memory, MB | 840, 860, 907 | 932, 789, 849 |

The machine's other tenants slowed the third pair.

## The fixes to sales, moved homes and lines at rest

These cost nothing that we could measure, by the same method. They touch the planner, the ledger, a request's options and each contact.

| | 1b2866d4 | 106992ec |
|---|---|---|
| p99 of the wait, s | 0.84, 0.98, 0.93 | 0.87, 0.85, 0.88 |
| CPU for each home in the first 5 s, µs | 61, 69, 64 | 62, 62, 62 |
| a node's peak memory, MB | 813, 838, 878 | 826, 826, 775 |

A whole run took 2 to 4 s longer, probably since [enrolling](bugs/O53-one-key-spelt-twice.md) does.

## The fixes to rests, late requests and turns of product

Any cost is hidden by the noise, by the same method. They add a second poll, a few bytes to each entry, and some comparisons in the planner.

| | 1a9a2174 | b9e5c3c4 |
|---|---|---|
| p99 of the wait, s | 1.80, 1.09, 0.90 | 1.77, 0.94, 0.94 |
| CPU for each home in the first 5 s, µs | 80, 69, 65 | 79, 64, 65 |
| a node's peak memory, MB | 799, 786, 772 | 878, 784, 775 |

The machine's other tenants slowed the first three runs.

## The fixes of format 4

They cost a storm and a statement nothing that we could measure. Enrolling may take 3% longer.
Each set ran in turn, with no warm-up, on 32 AMD EPYC cores that ran nothing else. *The host's wait* is how long those cores waited for the host's, in core-seconds over a whole run.

### A storm

The method is the same as above. Every run kept every promise, its waits count, and no home was left unfinished.

| | 631aee1e | b4318f4e |
|---|---|---|
| p99 of the wait, s | 0.84, 0.87, 0.89 | 1.19, 0.85, 0.89 |
| its median, s | 0.63, 0.65, 0.62 | 0.96, 0.64, 0.65 |
| p99 until saved, s | 0.73, 0.80, 0.78 | 1.08, 0.78, 0.82 |
| CPU for each home in the first 5 s, µs | 57, 59, 57 | 78, 60, 58 |
| CPU for each report, µs | 24, 27, 27 | 40, 25, 13 |
| packets that a home sent | 2.68, 2.77, 2.74 | 3.27, 2.72, 2.67 |
| a node's peak memory, MB | 788, 774, 791 | 790, 810, 828 |
| the host's wait | 44, 0.4, 28 | 4.5, 185, 113 |
| seed | 938289, 812062, 816989 | 349881, 350025, 306624 |

**We do not know why one run took 1.19 s.** The host hardly waited in it, so we cannot blame other tenants. Its homes sent a fifth more packets, and its history was not kept.
[Earlier commits had such runs too](benchmark-runs.md#on-one-machine). The figure of 13 µs is probably too low: it is counted beyond the load before the dip, which was 1.78 cores in that run and 1.36 to 1.58 in the others.

To see whether the slow run would recur, we timed four more pairs, with a later commit. It did not, but seven runs a side cannot show whether such runs have become more common.

| | 631aee1e | 19272370 |
|---|---|---|
| p99 of the wait, s | 0.93, 0.89, 0.84, 0.89 | 0.88, 0.90, 0.89, 0.83 |
| its median, s | 0.71, 0.70, 0.64, 0.68 | 0.69, 0.65, 0.66, 0.64 |
| p99 until saved, s | 0.83, 0.79, 0.74, 0.78 | 0.79, 0.81, 0.77, 0.76 |
| CPU for each home in the first 5 s, µs | 66, 65, 59, 64 | 66, 66, 62, 61 |
| CPU for each report, µs | 31, 32, 20, 27 | 31, 26, 24, 20 |
| packets that a home sent | 2.78, 2.77, 2.76, 2.77 | 2.85, 2.76, 2.76, 2.70 |
| a node's peak memory, MB | 807, 846, 817, 812 | 833, 790, 856, 832 |
| the host's wait | 2.8, 1.3, 0.2, 0.8 | 0.5, 15, 0.3, 1.5 |
| seed | 818264, 159037, 689844, 262514 | 409505, 810273, 329069, 338344 |

### Settling 2.4 million homes

```text
go run ./experiments/jobs -prearm PREARM -homes 2400000 -regions 48 -cores 0-3 -hurry -stages rest,statements
```

Enrolling and reporting had all 32 cores, and the later jobs had four. Every run's CSV had all 2.4 million homes as delivered. Times are in seconds.

| | 631aee1e | b4318f4e |
|---|---|---|
| enrol | 112.3, 93.9, 97.1 | 100.3, 100.0, 99.1 |
| the nodes' CPU for that | 1,614, 1,422, 1,448 | 1,487, 1,474, 1,482 |
| the homes report | 75.2, 68.0, 68.6 | 68.3, 68.7, 75.5 |
| settle | 8.60, 7.00, 5.81 | 6.38, 5.71, 6.10 |
| the nodes' CPU for that | 33.4, 26.9, 22.2 | 25.0, 21.6, 23.8 |
| export CSV | 3.75, 2.51, 2.59 | 2.82, 2.36, 2.31 |
| export Parquet | 4.79, 4.81, 4.32 | 4.20, 4.30, 4.66 |
| exclude a first home | 4.94, 5.63, 4.43 | 6.02, 4.43, 4.77 |
| a second | 5.23, 4.75, 4.44 | 4.23, 4.43, 5.23 |
| a third | 4.90, 5.02, 4.54 | 4.12, 5.02, 4.81 |
| close | 5.97, 6.14, 5.87 | 5.61, 5.24, 6.02 |
| list strays | 2.02, 1.87, 1.76 | 1.86, 1.89, 1.73 |
| the host's wait | 122, 38, 7.3 | 36, 18, 49 |

The ranges overlap in every row, so we claim no gain. Other tenants probably slowed the first run of 631aee1e. Beside its other two, enrolling took 2 to 6 s longer, and about 3% more CPU.

**Both commits are slower than [32c9bbfb was](benchmark-runs.md),** which settled in 4.4 and 3.5 s, excluded a home in 2.8 and 3.0, and closed in 4.3. Its exports and strays took about as long as today's, so the machine is probably not the cause.
That commit was not timed in turn with these, and we have not looked for the cause among the 735 commits between it and 631aee1e.

## The first fixes of format 5

These cost nothing that we could measure, by the same method. On a check-in's path they add a node's generation and its watch for pauses, one bound for a home's two plans, and leases that end with their room.
Every run kept every promise. The fixes were not timed one by one.

| | 55b9bbf6 | with the fixes |
|---|---|---|
| p99 of the wait, s | 0.94, 1.43, 1.08, 0.98 | 1.06, 1.07, 0.92, 0.95 |
| CPU for each home in the first 5 s, µs | 67, 87, 79, 70 | 73, 75, 63, 64 |
| a home's two requests in `shard`'s `BenchmarkStorm`, µs | 4.1, 4.9, 4.8, 3.8 | 4.5, 3.9, 4.0, 4.4 |
| time stolen from the machine in the run, s | 17, 40, 5, 2 | 5, 1, 16, 1 |

The runs differ among themselves by more than a tenth, so a smaller cost would not show.
