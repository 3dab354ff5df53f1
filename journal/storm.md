# Making the storm fast

**Problem.** The first version that worked had a p99 wait of 1.6 s, on a shared machine, against a target of 1 s.

Most of the speed was decided before any profile, by making every cost but the packet's a cost per batch: one log entry
for thousands of requests, one archive write for an entry, a planner that needs only running totals. What was left:

| found | how we knew | change | gain |
|---|---|---|---|
| The kernel drops the burst | A bare echo server had p50 0.13 s and p99 2 s: two resends. A socket's buffer holds about 10,000 packets, and 48,000 come in 70 ms | Sixteen sockets behind the port, each with a buffer | The echo's p99 fell to 0.3 s |
| One sender at a time | Go locks a socket for each write, and its batch calls allocate for each packet | `recvmmsg` and `sendmmsg` directly | With the next row, 80 to 60 µs a device |
| Reflection in the envelope | 18 allocations an exchange | Our own layout is written and matched as bytes; any other goes to the CBOR library | 3.7 to 2.0 µs an exchange |
| Applying waits for memory | A quarter of the nodes' CPU, mostly on first touches of a device's state, five times over | Look up and touch 32 devices, then serve them | 1.8 to 1.2 µs a device and replica |
| The timer, not the work | With a kill, p99 was the resend's 1 s plus 0.4 s | See [resends](resends.md) | 1.4 to 0.8 s |
| A tail of empty entries | On a home network CPU a device tripled: lanes forwarded a few requests at a time, as fast as shards answered | 10 ms between entries | See the benchmarks |

The gains marked in µs are single runs or Go benchmarks on a shared machine. [The benchmarks](../docs/benchmarks.md)
time the sum against the baseline properly.

**A wrong guess.** We thought that one goroutine which did nothing but read would keep a socket from overflowing. With
twelve senders it cannot: the buffer fills in 14 ms, about one time slice of Go's scheduler.

## What remains

Sending a packet is 3 µs of the kernel's. Go's AES-GCM allocates 1.3 kB for each key it expands, about 6% of a node's
storm; ChaCha20 would not, but the JavaScript COSE library that we test against lacks it. On one machine the devices'
hosts, with 12 cores for 240,000 devices, are at least as slow as the nodes, so a further gain would not show there.
