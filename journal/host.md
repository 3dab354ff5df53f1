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

## A million homes that did not arm

**Problem.** A full `busy` with `--node-cores 3` on 32 cores had not armed after 400 s. We suspected a regression in the nodes. It was the hosts.

All homes were switched on within 2 s. A home's keys cost about a millisecond: nine X25519 multiplications (five are its pair keys), one signature to check and two to prepare.
Real homes do that side by side, but a million queued for 11 cores. Meanwhile each sent its hello again every second or so, and the nodes made a new welcome for each copy.
The nodes used 12 cores, and the hosts 9.

| one run each, on 32 cores | homes armed a second | after 80 s | all armed |
|---|---|---|---|
| all at once | 3,500 | 189,000 | stopped at 90 s |
| **at most 500 unanswered in a lane, or 32 if it is late** | 9,000 | 535,000 | about 135 s |

What is left is the arithmetic, so the million still break `act` there: at 90,000 homes a core the hosts ran 0.52 s late. Keep to 25,000.

- Two of the nine multiplications worked out the public key again. One has gone, and the one at enrolment uses the Edwards table. By arithmetic that saves 0.13 ms; it is not in the table above.
- Cloudflare's X25519 takes 54 µs against 79. That was not worth a dependency of the public package.
- Giving homes their keys with no handshake would be quickest, and would leave the handshake untested at size.

## What a storm costs a host

**Problem.** The ideal of `storm-kill` took 1.26 s, where the product's target is 0.8, and hosts ran up to 0.5 s late.

A storm cost a host about 27 µs a home, and the profile is flat. A quarter is the kernel, for four datagrams. A seventh is hashing and AES. History is under 1%, and the disk 1%.
Much of the rest is cache misses: a home is 4 kB in six places, a core plays 20,000, and a storm visits each five times. With every miss gone, the kernel and the arithmetic would still be about 15 µs.
So 240,000 homes on 12 cores take at least 0.3 s, and do take 0.6.

| change | what it gains by itself | |
|---|---|---|
| ask for a home's memory, and what it points to, two visits ahead; keep its fixed part in line; `expireReading` leaves at once | `BenchmarkHome`, three runs side by side: a storm from 17.2–17.8 µs to 12.8–14.0, a second of calm from 4.8–5.3 to 3.3–3.4, one of a dip from 5.4–6.2 to 3.8–4.0 | kept |
| on loopback, pass datagrams of one size to the kernel together (`UDP_SEGMENT`); the node's socket still gets each alone | sending took 2.0 core-seconds in place of 3.5, of 13 in all. The total and the p99 did not move beyond the noise, in one run each | kept |
| give each host threads for only its part of the cores | scheduling took 0.6 core-seconds in place of 1.0; p99 0.93 s against 0.98, and the slowest 1.17 against 1.43; one run each | kept |
| collect garbage at time zero | a collection was 5% of one storm's profile, and was not in the next | kept |
| wake all lanes at the same moments | not measured alone | kept |
| `madvise` the homes into huge pages | nothing: 11.4 µs against 11.1. We did not confirm that the pages were had | dropped |
| pad each home to a pair of cache lines | nothing: 13.4–14.3 µs against 12.8–14.0 | dropped |

We had expected the prefetching to halve the cost. It does not, since the core then waits in the prefetch itself: a virtual machine fetches only so many cold lines a second.
It uses the processor's own instruction, where the cure that was dropped above used plain loads.

With all of them, 20,000 homes on one crowded core waited 0.35, 0.47 and 0.45 s against the ideal. In turn with those runs, the old code's waited 0.41, 0.55 and 0.49. The host's CPU fell by 13 to 18%.

The ideal of `storm-kill` took 0.93 s on 32 cores, and the hosts ran at most 0.06 s late. That is one run, and the old code's run beside it was spoilt by other tenants.
**So the target of 0.8 s still cannot be shown on one machine.** The hosts' cores are full for 0.6 s, and a home whose gateway was killed then waits 0.3 s to resend.
Only fewer homes a core would change that.

## A queue that the lag did not show

Lag was measured on readings, which go before all other work. In a run with 60,000 homes on about half a core, no home finished its storm, and each sent 29 packets. The lag was 0.72 s, so it looked like a collapse of the nodes.
But the history showed that replies had waited in the host for 2 s at the median, and up to 9.4 s. Earlier runs on slow hosts may have hidden the same.

`host_queue_ms_max` is the longest that a packet or a write waited. It is kept apart from the lag, because the checker allows for lag, and would have become looser.
Holding readings back behind packets would have made one figure true, but would break `act` and `owner` in runs that keep them.

## The ideal's resends

The ideal told every home to resend after 0.3 s. Where it needs longer to answer them all, the copies choked it: [14 packets a home](busy-on-machines.md), and a wait above the product's.

| option | |
|---|---|
| Adapt in the storm | Too late. A report's timer was set by the last reply in calm |
| Always keep the time that the real nodes gave | It allows for their work too. With 1% loss the p99 holds a resend, so a long timer flatters the product |
| **On one machine, 16 µs for each home of a core; on many, the real nodes' time** | Chosen. On many machines that time is mostly the network's, which only the real nodes have measured |

The floor is strictly the best over all timers, and `--resend` tries another. Neither default has been timed at a size that choked.
