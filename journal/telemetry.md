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
The machine was busy and the ranges overlap. That is the shard's part alone; a whole storm was not timed with and without.

## A region that is cut off

With 36,000 homes cut off, the console showed their region's baseline as 1 MW, from the 1,304 that still had a lease, and the points went out as valid. Only an unheard shard had made them invalid. One that has lost its homes does too.
