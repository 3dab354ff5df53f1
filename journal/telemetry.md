# Telemetry

**Today** each check-in carries a home's draw, a shard keeps the sum, and a separate process serves and logs it. [The guide](../docs/guides/sell.md#telemetry) says which figures are measured.

## The problem

The Nordic rules let an operator demand live power, baseline, activated and held capacity and endurance, and a log at 1 Hz. We streamed only capacity.

## Choices

| question | lost | chosen |
|---|---|---|
| How fresh | A packet a second from each home is twenty times calm's traffic | What check-ins bring, with its age. In a dip that sum would lag by 10 s, so the response is scaled up from [a sample](console.md) |
| Endurance | State of charge, which heaters and cars lack, and which no driver's interface has | The time that offers are sized for, less the time used. It is marked as estimated |
| Where the log is | The fleet group: 86,400 entries a day, in a JSON snapshot | Files beside the process that serves IEC 104. A gap in them is said, and not filled |
| Who listens | Each node | That process. The protocol has no authentication, and a fault in it must not reach a node |

## The library

We meant to use one. The module proxy refused all four Go stacks that we asked for, and `c104` had no build for our Python. A station that only gives measured values needs three types of ASDU and the link's window and timers, which came to 350 lines.
The test's control station is built on Scapy's IEC 104 layer, so the encoding is checked by other people's code. Its link logic is ours, so the window and the timers are checked only against our own reading of the standard.

## The cost

`BenchmarkStorm` applies a storm's check-ins to one shard. With telemetry in them, the median of seven alternate runs went from 1,558 to 1,634 ns a home for `static`, and from 1,583 to 1,672 for `droop`: about 5%.
The machine was busy and the ranges overlap. That is the shard's part alone.

The target was that `storm-kill` is no more than 5% slower. **Our best measure is 3.4% slower, with too much noise to prove the bound.**

We first compared d5dbe187 with its variant `no-products`, in turn. That neither showed the target nor ruled it out.

| | without | with |
|---|---|---|
| 19,200 homes, all on three busy cores: p99, s | 0.79, 0.84, 0.83, 0.96, 0.91, 0.87 | 0.88, 0.79, 1.28, 1.04, 1.04, 0.96 |
| the nodes' µs for a home | 93, 107, 102, 106, 114, 108 | 115, 114, 124, 107, 111, 96 |
| 240,000 homes on 32 cores: p99, s | 1.68, 1.39, 1.25 | 1.08; our time limit cut off the other two |

The small runs' medians are 17% and 6% higher with products. The one large run is faster than all three without.

We then ran `experiments/row PREARM storm-kill 4` with longer time limits, at 97fa2940, which is not on main: a rebase onto other work made it d5dbe187, the nearest commit there. The two builds took turns, with fresh seeds and 240,000 homes, on 32 virtual cores that ran nothing else. Every run passed, and no home was left waiting.

| | without | with | the medians |
|---|---|---|---|
| p99, s | 1.20, 1.12, 1.16 | 1.17, 1.20, 1.21 | +3.4% |
| p50, s | 0.70, 0.73, 0.75 | 0.75, 0.74, 0.73 | +1.4% |
| the nodes' µs for a home | 59, 58, 57 | 61, 57, 58 | the same |
| peak memory, MB | 778, 904, 783 | 827, 850, 797 | +5.6% |
| seeds | 750959, 502023, 855576 | 566096, 243293, 672812 | |

The median meets the target, and the small runs' 17% did not come back. But the three pairs are −2.5%, **+7.1%** and +4.3%, and the runs without products differ by 7% among themselves. A 95% t-interval for the difference of the means is about −3% to +9%.

The simulator [limits this scenario](benchmark-runs.md#on-one-machine), so its wait can hide a cost in the nodes. Their CPU shows none. The variant takes products off only the check-in's path and the shard's, so what they cost elsewhere is in both columns. Later commits were not compared.

## A region that is cut off

With 36,000 homes cut off, the console showed their region's baseline as 1 MW, from the 1,304 that still had a lease, and the points went out as valid. Only an unheard shard had made them invalid. One that has lost its homes does too.
