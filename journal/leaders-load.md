# Why one drawn fleet was slow

**Today** homes are divided among the gateways with no regard to what each node leads. Counting that evened out the nodes' work, but did not clearly shorten the wait.

**Problem.** [Drawn fleet 74916](a-flat-profile.md#fleets-that-nothing-was-tuned-on) took 2.63, 3.82 and 2.35 s, and 101 µs a report.

## The trace

Five more runs at full size, each with one core a node and another run beside it:

| | p99, s | µs a report |
|---|---|---|
| profiled | 2.53, 3.79, 2.47 | 78 |
| two dips only, on a disturbed host | 3.67, 3.30 | 90 |
| cut short after the third storm, as the rest were | 2.71, 3.87, 2.70 | 85 |
| | 2.46, 2.70, 2.23 | 58 |
| at d8417e8a | 2.67, 3.09, 2.69 | 78 |

- **Its reports are long.** It sells droop, with noisy sensors. A report has 9 points of power in the first storm and 14 in the second, whose ramps are the slowest. One of `storm-field` has 1.4. A node logged a fifth more bytes in the second storm than in the first. In the profiled run homes sent 3.8 packets in it, and 3.1 in the others.
- **Three of its seven nodes lead most homes.** Each of those leads about 50,000, and the others about 20,000, yet all serve 35,000 as gateways. In the storm of 3.87 s the three were full for 2.5 to 3 s, and the others for 1 to 1.5. The two largest regions waited 4.3 and 4.5 s, and the rest 2.1 to 3.3.

So the second storm is the heaviest, and falls on three cores. It is slow when that lasts long enough for homes to resend, which is not in every run. That last step is our reading, and was not shown.

**Wrong guesses.** No report needed a [part](long-reports.md). No node went over 0.2 s without a sync. In the third run no leader or home moved, and other tenants took 0.1 core-seconds. At a fiftieth of the size the second storm was no slower than the first.

## Giving leaders fewer homes

In the variant `leading`, each home that a node leads counts for 14 µs of its cores. The fleet group's leader notes that with the other measurements, and moves homes if the storm would be 8% shorter.
The builds ran side by side at d8417e8a, and changed places each time.

| | as it is | `leading` |
|---|---|---|
| `storm-field`: p99, s | 3.30, 3.23, 3.18 | 3.43, 3.20, 3.16 |
| its busiest node's CPU over its least busy one's | 1.12, 1.14, 1.21 | 1.05, 1.06, 1.09 |
| fleet 74916, once each, in turn: p99, s | 2.67, 3.09, 2.69 | 2.82, 2.57, 2.52 |

We had reckoned on 0.2 s for `storm-field`, and saw none. One run of the drawn fleet proves nothing, since the present build has done as well. So it was not taken.
It is worth trying again where a few shards hold most homes, and cores are the limit.
