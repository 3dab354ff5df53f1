# Making the storm fast

**Today** the timers and batches are as [resends](resends.md) and [the newest first](newest-first.md) have them. The sockets and the seal are as below.

**Problem.** The first version that worked had a p99 wait of 1.6 s, on a shared machine, against a target of 1 s.

Most of the speed was decided before any profile, by making every cost but the packet's a cost per batch: one log entry
for thousands of requests, one archive write for an entry, a planner that needs only running totals. What was left:

| found | how we knew | change | gain |
|---|---|---|---|
| The kernel drops the burst | A bare echo server had p50 0.13 s and p99 2 s: two resends. A socket's buffer holds about 10,000 packets, and 48,000 come in 70 ms | Sixteen sockets behind the port, each with a buffer | The echo's p99 fell to 0.3 s |
| One sender at a time | Go locks a socket for each write, and its batch calls allocate for each packet | `recvmmsg` and `sendmmsg` directly | With the next row, 80 to 60 µs a device |
| Reflection in the seal | 18 allocations an exchange | Our own layout is written and matched as bytes; any other goes to the CBOR library | 3.7 to 2.0 µs an exchange |
| Applying waits for memory | A quarter of the nodes' CPU, mostly on first touches of a device's state, five times over | Look up and touch 32 devices, then serve them | 1.8 to 1.2 µs a device and replica |
| The timer, not the work | With a kill, p99 was the resend's 1 s plus 0.4 s | See [the timer](resend-timer.md) | 1.4 to 0.8 s |
| A tail of empty entries | On a home network CPU a device tripled: lanes forwarded a few requests at a time, as fast as shards answered | 10 ms between entries | See the benchmarks |

The gains marked in µs are single runs or Go benchmarks on a shared machine. [The benchmarks](earlier-benchmarks.md)
time the sum against the baseline properly.

**A wrong guess.** We thought that one goroutine which did nothing but read would keep a socket from overflowing. With
twelve senders it cannot: the buffer fills in 14 ms, about one time slice of Go's scheduler.

## What remains

Sending a packet is 3 µs of the kernel's. Go's AES-GCM allocates 1.3 kB for each key it expands, about 6% of a node's
storm; ChaCha20 would not, but the JavaScript COSE library that we test against lacks it. On one machine the devices'
hosts, with 12 cores for 240,000 devices, are at least as slow as the nodes, so a further gain would not show there.

## A second look, which found little

One storm at half size (120,000 devices, nodes of 2 cores, 6 for the hosts), from the devices' histories:

| step | median, ms | p99, ms |
|---|---|---|
| the first device's release to this one's | 64 | 117 |
| release, sync, report sent | 80 | 171 |
| gateway, commit, reply taken | 113 | 230 |
| sync, acknowledgement sent | 60 | 170 |
| gateway, commit, reply taken | 171 | 254 |

These are queues, not delays: for half a second the hosts use 5.6 of their 6 cores and the nodes 8.5 of their 10. The two steps with a
sync, a third of a device's own path, are the hosts' backlog. Of the nodes' CPU, 22% is the kernel's for devices' packets, 14% applying
entries, 10% deriving and expanding keys, 8% writing logs and 3% collecting garbage. No one cost is large.

Each of these ran six times at full size, in shuffled order, on the benchmarks' machine at aa893d1.

| | p99, ms: median (range) | µs a device | |
|---|---|---|---|
| as it is | 689 (627 to 840) | 57 | |
| followers put off applying large entries for up to 700 ms | 670 (620 to 740) | 58 | no gain, and a new leader would begin behind |
| two more threads than cores, to cover for those in a sync | 657 (613 to 739) | 59 | within the noise, for more CPU |
| huge pages under a node's heap | 640 (619 to 721) | 54 | see below |
| all three | 650 (643 to 670) | 58 | |
| huge pages for nodes and hosts | 635 (611 to 780) | 54 | the hosts' part gave nothing |

None was kept. Huge pages did spare 5% of the CPU, but Go has no way to ask for them: we advised a large slice and freed it. And a
fault in such memory may wait for the kernel to compact, which on a long-running machine would be in a storm.
A profile-guided build (p99 515, 611 and 625 ms at half size, against 588, 593 and 639) and a short cut for one-byte numbers showed no clear gain either.

**The sum**, with [packing](between-nodes.md), [a quieter calm](calm.md#waking-together) and the mending of slow disks, in two sittings:

| | 7d0ffd4 | a188707 |
|---|---|---|
| `storm` p99, ms | 847, 714, 920, 725, 809, 772; 841, 766, 700, 694, 672, 718 | 790, 656, 1,330, 990, 684, 711; 733, 944, 650, 679, 698, 788 |
| µs a device | 72, 64, 70, 64, 68, 67; 72, 67, 62, 63, 62, 64 | 60, 57, 101, 70, 57, 59; 59, 71, 56, 59, 56, 61 |
| over the echo run just before | 4.6, 4.1, 4.8, 4.7, 4.7, 4.2 | 4.3, 4.4, 7.4, 4.8, 4.2, 3.7 |
| `kill` p99, ms | 723, 782, 715; 820, 762, 760 | 749, 924, 1,087; 805, 751, 776 |
| on a home network, p99, ms | 1,514, 1,319, 1,338 | 1,375, 1,408, 1,707 |

CPU fell by a tenth, which is not enough for the target of 4×, and the wait did not move. The first sitting's worst figures came while
the virtual machine was kept waiting for its processors (34 and 57 s in a round of 100, against 5 to 24), which is why there was a second.

## A third look

For 2 s after the last report a lane forwarded everything at once. When renewals resumed, a handful made an entry, at some 2 ms of CPU each. Now a few
renewals wait for the beat even then; reports, acknowledgements and devices with no lease do not. Shortening the 2 s would have made lost acknowledgements wait, and they are the p99 of `growth`.

These have that, and [answering before opening](overload.md#after-a-reboot-where-the-work-goes). They ran in turn on 20 cores of a shared Xeon, with nodes of 2 cores, so full size is twice their load.

| | before: p99, ms | after | before: µs a device | after |
|---|---|---|---|---|
| `storm`, half size | 611, 500, 552, 455, 511 | 535, 537, 556, 506, 512 | 59, 51, 54, 45, 51 | 47, 48, 47, 45, 46 |
| `kill`, half size | 536, 582, 592, 618 | 652, 616, 610, 548 | 52, 52, 59, 58 | 56, 51, 54, 50 |
| `storm` | 857, 966, 893 | 987, 939, 931 | 40, 45, 43 | 42, 41, 41 |
| `kill` | 1,191, 1,133, 1,050; 1,390, 1,273, 1,172 | 1,253, 1,235, 1,253; 1,110, 1,144, 1,103 | 46, 45, 40; 61, 53, 50 | 45, 44, 45; 45, 48, 45 |
| on a home network | 1,662, 1,747, 1,615 | 1,592, 1,813, 1,601 | 74, 77, 70 | 62, 76, 62 |

The wait did not move. The CPU's gain is about 5%, and more on a home network, which is no more than this machine's noise. We kept it for a count that is steadier: gateways' calls to shards
fell by about a fifth in `storm`, and by 30 to 45% on a home network. The ratio to the echo has not been measured again.

**Untried.** In a profile at full size, expanding keys was 8% of the nodes' CPU, and finding a device's place in its lane 7%. We saw no small way to spare either.
