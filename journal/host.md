# A simulator that is not what we measure

**Today** a host process plays its devices in *lanes* of up to 5,000, each with one goroutine and one socket and no timers. Its lag counts in the wait, and is reported with each run.
`prearm sim run --ideal` [shows what the hosts and their network cost by themselves](honest-measure.md#the-ideal).

**Problem.** 240,000 devices take 4.8 million readings a second, and in a storm each makes two sealed exchanges and two synced
writes. Whatever the host adds to that shows up in the wait.

**Lanes.** One goroutine owns up to 5,000 devices and one socket. That many replies fit a socket buffer of 4 MB, however late the lane is.

**No timers.** We had planned a timer wheel. But every device is visited twenty times a second anyway, and its next deadline is in
the cache line that the reading touches. Resends are up to 50 ms late, which counts against us. Only the network model has a heap.

**Lag can only hurt.** A late lane skips no reading. A release is dated when its reading was due, and a send or a reply when the host
really got to it, so lag is part of the wait. The worst lag is reported with each run.

**One draw for a round trip.** Two independent halves would thin the tail that the scenario asks for.

## What it costs

All of these were taken on a machine that was busy with other work (a load of 24 to 70 on 32 cores), so they are upper bounds.

| | |
|---|---|
| a reading, with its noise and the home's physics (`BenchmarkReadings`) | 100 ns in calm and 140 ns in a dip: 0.5 to 0.7 cores for 240,000 |
| of which the device's own code, in calm and in cache | 5 ns |
| an exchange, before keys were kept expanded | about 13 µs, half of it in the kernel |
| p99 wait against gateways that store nothing (four runs of a benchmark that `--ideal` has since replaced) | 0.6 to 1.3 s |

The last row was the least that any result on that machine could be. To get the same figure now, play the storm with `--ideal` when the machine is quiet.

Readings are bound by memory. Two cures were tried, and dropped as not worth their obscurity:

| | in calm | in a dip |
|---|---|---|
| load each batch's cache lines in a short loop first | 20% faster | no faster |
| keep the devices in huge pages | 4 to 24% faster | 13 to 22% faster |

## Drift

A scenario's `drift` could have been a chance of failing, drawn every second. Then no offer could foresee anything, and offering for
the end of the lease would go untested. It is the pace of the homes' lives instead. `TestDrift` arms 30,000 homes once, and ten minutes
later finds 5.4, 15.3 and 29.2% stranded for drifts of 0.05, 0.15 and 0.3. Homes first live eight hours: after two, the offer was
still falling, from 2.04 to 1.69 times the contract.
