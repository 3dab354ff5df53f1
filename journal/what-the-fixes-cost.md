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
